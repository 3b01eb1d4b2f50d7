#!/usr/bin/python3
# reproduction: bug=mirror-2 set=long expected=pass
"""A standby that stopped on a full disk never catches up, although users then delete most of the volume.

Another volume takes 240 MiB of the standby's disk, so that fills first. CONTROL=1 deletes the files before it is full.
"""
import os
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL, TIMEOUT = get_option("CONTROL", 0), get_option("TIMEOUT", 80)
# Beside the state of two volumes, the standby's disk must hold "neighbor" and "new", or no catch-up could end.
IMAGE_SIZE = 1280 << 20


def write_mib(path, size):
    with open(path, "wb", buffering=0) as output:
        for _ in range(size):
            output.write(b"x" * (1 << 20))


def get_free_mib(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize >> 20


def run_scenario(cluster):
    standby_disk = cluster.directory + "/server1/disk"
    write_mib(cluster.get_path(0, "neighbor", 1), 240)
    write_mib(cluster.get_path(0, "old"), get_free_mib(standby_disk) - 40)
    cluster.run_admin("volume", "wait-sync", "vol0").check_returncode()
    if IS_CONTROL:
        os.unlink(cluster.get_path(0, "old"))
        time.sleep(2)
    write_mib(cluster.get_path(0, "new"), 240)
    if not IS_CONTROL:
        time.sleep(2)
        os.unlink(cluster.get_path(0, "old"))
    try:
        is_in_sync = cluster.run_admin("volume", "wait-sync", "vol0", timeout=TIMEOUT).returncode == 0
    except subprocess.TimeoutExpired:
        is_in_sync = False
    print("\n".join(line for line in cluster.run_admin("status").stdout.splitlines() if "vol0" in line))
    print(
        f"in_sync={is_in_sync} primary_free_mib={get_free_mib(cluster.directory + '/server0/disk')} standby_free_mib={get_free_mib(standby_disk)}"
    )
    return int(not is_in_sync)


try:
    with Cluster(1, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=IMAGE_SIZE) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
