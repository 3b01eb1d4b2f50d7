#!/usr/bin/python3
# reproduction: bug=13-4 set=long expected=pass
"""A 12 s partition of the primary and an appending client loses acknowledged writes.

The script runs in a network namespace of its own. server0 and client0 run with a distinct gid, by which nftables
tells their sockets from the others. CONTROL=1 ends the partition after 4 s, within the 8 s for a replay.
"""
import os
import re
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option

IS_CONTROL, CLIENT_COUNT = get_option("CONTROL", 0), 2
ISOLATED_GID, RECORD = 4242, b"x" * 99 + b"\n"
if not get_option("NELFS_HAS_OWN_NETWORK", 0):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "NELFS_HAS_OWN_NETWORK": "1"})
if (
    os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net")
    or subprocess.run(["ip", "link", "set", "lo", "up"]).returncode
):
    print("set-up failed: no network namespace of its own")
    sys.exit(2)


def append_records(path, duration):
    descriptor, count, error_name, end = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT), 0, None, time.monotonic() + duration
    try:
        while time.monotonic() < end:
            os.write(descriptor, RECORD)
            count += 1
            time.sleep(0.001)
        os.close(descriptor)
    except OSError as error:
        error_name = format_error(error)
    return count, error_name


def run_scenario(cluster):
    for node in ("server0", "client0"):
        cluster.send_signal(node, signal.SIGKILL)
        subprocess.run([cluster.binary, "cluster", "start", "--dir", cluster.directory, node], group=ISOLATED_GID, check=True, timeout=90)
    cluster.run_admin("volume", "switch", "vol0", "server0").check_returncode()
    cluster.run_admin("volume", "wait-sync").check_returncode()
    hosts = dict(re.findall(r"\[servers\.(\w+)\]\naddress = '([\d.]+):", open(cluster.directory + "/map.toml").read()))
    writer = cluster.start_child(append_records, cluster.get_path(0, "log"), 20)
    time.sleep(2)
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        timeout=30,
        input=f"""table ip partition {{
        chain output {{
            type filter hook output priority 0;
            meta skgid {ISOLATED_GID} ip daddr {{ {hosts['server1']}, {hosts['server2']} }} drop
            meta skgid != {ISOLATED_GID} ip daddr {hosts['server0']} drop
        }}
    }}""",
    )
    time.sleep(4 if IS_CONTROL else 12)
    subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True, timeout=30)
    acknowledged_count, error_name = cluster.wait_for_result(writer)
    lost_count = acknowledged_count - os.stat(cluster.get_path(1, "log")).st_size // len(RECORD)
    print(f"acknowledged={acknowledged_count} lost={lost_count} error={error_name}")
    return int(lost_count > 0)


try:
    with Cluster(CLIENT_COUNT, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
