#!/usr/bin/python3
# reproduction: bug=mirror-7 set=long expected=pass
"""After etcd has lost the record, force-primary on the stale replica erases the newer files of the other replica.

The documents promise that the other server leaves its tree as it is after a forced promotion.
CONTROL=1 keeps etcd's data, and forces the stale replica while the other server is down.
"""
import os
import shutil
import signal
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)


def run_scenario(cluster):
    cluster.send_signal("server1", signal.SIGKILL)
    write_file(cluster.get_path(0, "newer"), b"only on server0")
    time.sleep(2)
    for node in ("client0", "server0", "server2"):
        cluster.send_signal(node, signal.SIGKILL)
    time.sleep(2)
    servers = ("server1", "server2") if IS_CONTROL else ("server0", "server1", "server2")
    for node in servers:
        if not IS_CONTROL:
            shutil.rmtree(f"{cluster.directory}/{node}/disk/etcd")
    for node in servers:
        cluster.run_command("start", "--no-wait", node)
    deadline = time.monotonic() + 60
    while True:
        time.sleep(4)
        result = cluster.run_admin("volume", "force-primary", "vol0", "server1", "--accept-data-loss")
        if result.returncode == 0:
            break
        if time.monotonic() > deadline:
            raise RuntimeError(f"force-primary exited with {result.returncode}: {result.stderr}")
    if IS_CONTROL:
        cluster.run_command("start", "--no-wait", "server0")
    time.sleep(10)
    print("\n".join(line for line in cluster.run_admin("status").stdout.splitlines() if "vol0" in line))
    is_kept = os.path.exists(cluster.directory + "/server0/disk/export/newer")
    print(f"newer_file_kept_on_server0={is_kept}")
    return int(not is_kept)


try:
    with Cluster(1, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
