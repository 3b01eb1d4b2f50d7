#!/usr/bin/python3
# reproduction: bug=mirror-1 set=long expected=pass
"""A standby whose disk is full is promoted, and silently drops an append for which close had returned.

Another volume fills the standby's disk. The primary is killed right after write and close return.
CONTROL=1 leaves the standby's disk with free space.
"""
import contextlib
import os
import signal
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
HEADER, RECORD = b"h" * 4096, b"r" * 65536


def fill_volume(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    for size in (1 << 20, 1 << 16, 1 << 12):
        with contextlib.suppress(OSError):
            while True:
                os.write(descriptor, b"x" * size)
    os.close(descriptor)


def run_scenario(cluster):
    path = cluster.get_path(0, "log")
    write_file(path, HEADER)
    if not IS_CONTROL:
        fill_volume(cluster.get_path(0, "filler", 1))  # vol1 shares the disk of server1 with the standby of vol0
    time.sleep(3)
    cluster.run_admin("volume", "wait-sync", "vol0", timeout=60).check_returncode()
    primary_pid = cluster.get_pid("server0")
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    count = os.write(descriptor, RECORD)
    os.close(descriptor)
    os.kill(primary_pid, signal.SIGKILL)
    print(f"write returned {count}, and close returned 0")
    try:
        size = len(open(cluster.get_path(1, "log"), "rb").read())
    except OSError as error:  # a standby that refuses the promotion is correct
        print(f"read gives {format_error(error)}; freeing space and restarting server0")
        size = None
    print(cluster.run_admin("status").stdout)
    if not IS_CONTROL:
        os.unlink(cluster.get_path(0, "filler", 1))
    cluster.run_command("start", "server0")
    cluster.run_admin("volume", "wait-sync", "vol0", timeout=60).check_returncode()
    final_size, expected_size = len(open(cluster.get_path(0, "log"), "rb").read()), len(HEADER) + count
    print(f"expected_size={expected_size} size_after_failover={size} size_after_resync={final_size}")
    return int(size not in (None, expected_size) or final_size != expected_size)


try:
    with Cluster(2, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
