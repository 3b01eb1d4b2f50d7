#!/usr/bin/python3
# reproduction: bug=redo-6 set=long expected=pass
"""redo-6: chattr +i on both replicas of a directory that has just got a file stops the standby, which then does not open again.

CONTROL=1 leaves the chattr out. DELAY_SECONDS is the time between the create and the chattr.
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
    os.mkdir(cluster.get_path(0, "final"))
    write_file(cluster.get_path(0, "final/frame"), b"data")
    time.sleep(get_option("DELAY_SECONDS", 1.0))
    if not IS_CONTROL:
        subprocess.run(
            ["chattr", "+i", f"{cluster.directory}/server0/disk/export/final", f"{cluster.directory}/server1/disk/standby/export/final"],
            check=True,
        )
    time.sleep(8)
    is_in_sync = wait_for_sync(cluster, 10)
    if not is_in_sync:
        cluster.send_signal("server1", signal.SIGKILL)
        cluster.run_command("start", "--no-wait", "server1", check=False)
        is_in_sync = wait_for_sync(cluster, 10)
    errors = [line[line.index("error=") :][:250] for line in cluster.read_log("server1").splitlines() if "not permitted" in line]
    print(f"is_in_sync={is_in_sync}; errors={errors[:1] + errors[1:][-1:]}")
    return int(not is_in_sync)


try:
    with Cluster(1, 2, ["--file-system", get_option("FILE_SYSTEM", "ext4"), "--replicas", "2"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
