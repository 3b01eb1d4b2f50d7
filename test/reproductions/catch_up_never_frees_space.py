#!/usr/bin/python3
# reproduction: bug=mirror-2 set=long expected=pass
"""A standby with a disk of the primary's size never catches up after files were replaced during its outage.

The catch-up copies new data before it frees the files that the primary has deleted, fails with ENOSPC, and
every retry fails in the same way. CONTROL=1 replaces files that are small enough to fit twice.
"""
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL = get_option("CONTROL", 0)
IMAGE_SIZE, TIMEOUT = 1 << 30, get_option("TIMEOUT", 90)
FILE_COUNT = 10 if IS_CONTROL else 36  # of 10 MiB each


def write_frames(cluster, directory):
    os.mkdir(cluster.get_path(0, directory))
    block = os.urandom(1 << 20)
    for index in range(FILE_COUNT):
        with open(cluster.get_path(0, f"{directory}/frame{index}"), "wb", buffering=0) as output:
            for _ in range(10):
                output.write(block)


def get_free_mib(path):
    usage = os.statvfs(path)
    return usage.f_bfree * usage.f_frsize >> 20


def run_scenario(cluster):
    write_frames(cluster, "take1")
    cluster.run_admin("volume", "wait-sync", "vol0").check_returncode()
    cluster.run_admin("volume", "compare", "vol0").check_returncode()
    cluster.send_signal("server1", signal.SIGKILL)
    shutil.rmtree(cluster.get_path(0, "take1"))
    time.sleep(2)
    write_frames(cluster, "take2")
    cluster.run_command("start", "--no-wait", "server1")
    try:
        is_in_sync = cluster.run_admin("volume", "wait-sync", "vol0", timeout=TIMEOUT).returncode == 0
    except subprocess.TimeoutExpired:
        is_in_sync = False
    print(cluster.run_admin("status").stdout)
    standby_disk = cluster.directory + "/server1/disk"
    print(
        subprocess.run(
            ["du", "-sm", standby_disk + "/standby/export", standby_disk + "/standby/state/detached"], capture_output=True, text=True
        ).stdout
    )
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
