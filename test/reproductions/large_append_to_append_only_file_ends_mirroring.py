#!/usr/bin/python3
# reproduction: bug=redo-2 set=long expected=pass
"""redo-2: one append above 1 MiB to a chattr +a file stops the standby, and no catch-up starts afterwards.

CONTROL=1 appends 512 KiB instead of 3 MiB. The flag is set on both replicas while their servers are stopped.
"""
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)


def wait_for_sync(cluster, timeout):
    try:
        return cluster.run_admin("volume", "wait-sync", "vol0", timeout=timeout).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def run_scenario(cluster):
    write_file(cluster.get_path(0, "log"), b"first record\n")
    time.sleep(3)
    for node in ("server1", "server0"):
        pid = cluster.get_pid(node)
        cluster.send_signal(node, signal.SIGTERM)
        while cluster.read_status(node, "Threads") > 1 and cluster.get_pid(node) == pid:
            time.sleep(0.05)
    paths = [f"{cluster.directory}/server0/disk/export/log", f"{cluster.directory}/server1/disk/standby/export/log"]
    subprocess.run(["chattr", "+a", *paths], check=True)
    for node in ("server0", "server1"):
        cluster.run_command("start", "--no-wait", node)
    if not wait_for_sync(cluster, 25):
        raise RuntimeError("the pair is not in sync before the append")
    descriptor = os.open(cluster.get_path(0, "log"), os.O_WRONLY | os.O_APPEND)
    count = os.write(descriptor, b"x" * (512 << 10 if IS_CONTROL else 3 << 20))
    os.close(descriptor)
    time.sleep(2)
    is_in_sync = wait_for_sync(cluster, 15)
    if not is_in_sync:  # The documented remedy.
        cluster.send_signal("server1", signal.SIGKILL)
        cluster.run_command("start", "--no-wait", "server1")
        is_in_sync = wait_for_sync(cluster, 15)
    errors = [
        line[line.index("error=") :][:200]
        for node in ("server0", "server1")
        for line in cluster.read_log(node).splitlines()
        if "not permitted" in line
    ]
    print(f"appended {count} bytes; is_in_sync={is_in_sync}; errors={errors[:2]}")
    return int(not is_in_sync or bool(errors))


try:
    with Cluster(1, 2, ["--file-system", get_option("FILE_SYSTEM", "ext4"), "--replicas", "2"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
