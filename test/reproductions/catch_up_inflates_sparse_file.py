#!/usr/bin/python3
# reproduction: bug=mirror-5 set=long expected=pass
"""A catch-up fills the holes inside each 64 KiB block, so a sparse file does not fit on a standby disk of equal size.

The file has 4 KiB of data in every 64 KiB. CONTROL=1 writes the same data contiguously.
"""
import os
import signal
import subprocess
import sys
import threading
import traceback

from harness import Cluster, get_option

IS_CONTROL, CLIENT_COUNT = get_option("CONTROL", 0), 1
PAGE_COUNT, FILE_COUNT, STRIDE = 640, 16, 4096 if get_option("CONTROL", 0) else 65536


def wait_for_sync(cluster, timeout):
    try:
        return cluster.run_admin("volume", "wait-sync", "vol0", timeout=timeout).returncode == 0
    except subprocess.TimeoutExpired:
        print("\n".join(line for line in cluster.run_admin("status").stdout.splitlines() if "vol0" in line))
        return False


def write_pages(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for index in range(PAGE_COUNT):
        os.pwrite(descriptor, b"x" * 4096, index * STRIDE)
    os.close(descriptor)


def measure_mib(path):
    return sum(entry.stat().st_blocks for entry in os.scandir(path)) >> 11


def run_scenario(cluster):
    cluster.send_signal("server1", signal.SIGKILL)
    threads = [threading.Thread(target=write_pages, args=(cluster.get_path(0, f"sparse{index}"),)) for index in range(FILE_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    cluster.run_command("start", "--no-wait", "server1")
    is_in_sync = wait_for_sync(cluster, 30)
    print(
        f"in_sync={is_in_sync} primary_mib={measure_mib(cluster.directory + '/server0/disk/export')} "
        f"standby_mib={measure_mib(cluster.directory + '/server1/disk/standby/export')}"
    )
    return int(not is_in_sync)


try:
    with Cluster(CLIENT_COUNT, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
