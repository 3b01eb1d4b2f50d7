#!/usr/bin/python3
# reproduction: bug=journal-31 set=long expected=pass
"""One append-only file makes every catch-up fail. CONTROL=1 leaves the flag out."""
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, CLIENT_COUNT = get_option("CONTROL", 0), 1


def wait_for_sync(cluster, timeout):
    try:
        return cluster.run_admin("volume", "wait-sync", "vol0", timeout=timeout).returncode == 0
    except subprocess.TimeoutExpired:
        print("\n".join(line for line in cluster.run_admin("status").stdout.splitlines() if "vol0" in line))
        return False


def run_scenario(cluster):
    write_file(cluster.get_path(0, "log"), b"line\n")
    for node in ("server1", "server0"):
        cluster.send_signal(node, signal.SIGTERM)
        time.sleep(2)
    if not IS_CONTROL:
        subprocess.run(["chattr", "+a", cluster.directory + "/server0/disk/export/log"], check=True, timeout=30)
    for node in ("server0", "server1"):
        cluster.run_command("start", "--no-wait", node)
    os.stat(cluster.get_path(0, "log"))
    is_in_sync = wait_for_sync(cluster, 25)
    print(f"in_sync={is_in_sync}")
    return int(not is_in_sync)


try:
    with Cluster(CLIENT_COUNT, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
