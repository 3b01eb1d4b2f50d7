#!/usr/bin/python3
# reproduction: bug=mirror-12 set=long expected=pass
"""A catch-up never ends while a few programs keep making large writes, since its throttle counts calls and not bytes.

CONTROL=1 writes the same files in calls of 1 MiB.
"""
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, TIMEOUT = get_option("CONTROL", 0), get_option("TIMEOUT", 90)
WRITER_COUNT, FILE_SIZE = 8, 64 << 20
WRITE_SIZE = 1 << 20 if IS_CONTROL else FILE_SIZE


def rewrite_file(path, stop_path):
    descriptor, byte_count = os.open(path, os.O_WRONLY | os.O_CREAT), 0
    while not os.path.exists(stop_path):
        data = os.urandom(4096) * (WRITE_SIZE // 4096)
        byte_count += os.pwrite(descriptor, data, byte_count % FILE_SIZE)
    return byte_count


def run_scenario(cluster):
    cluster.send_signal("server1", signal.SIGKILL)
    stop_path, start = cluster.local_directory + "/stop", time.monotonic()
    writers = [cluster.start_child(rewrite_file, cluster.get_path(index, f"frame{index}"), stop_path) for index in range(WRITER_COUNT)]
    time.sleep(3)
    cluster.run_command("start", "--no-wait", "server1")
    try:
        is_in_sync = cluster.run_admin("volume", "wait-sync", "vol0", timeout=TIMEOUT).returncode == 0
    except subprocess.TimeoutExpired:
        is_in_sync = False
    duration = time.monotonic() - start
    write_file(stop_path)
    byte_count = sum(cluster.wait_for_result(writer) or 0 for writer in writers)
    print(f"in_sync={is_in_sync} seconds={duration:.0f} mib_per_second={(byte_count >> 20) / duration:.0f}")
    return int(not is_in_sync)


try:
    with Cluster(WRITER_COUNT, 3, ["--replicas", "2"], image_size=2 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
