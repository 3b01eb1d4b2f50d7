#!/usr/bin/python3
# reproduction: bug=limits-14 set=quick expected=difference_count=1$
"""Calls at ext4's limits give other results than on the server's disk. CONTROL=1 stays below the limits."""
import os
import signal
import subprocess
import sys

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
MAX_FILE_SIZE = 2**44 - 4096 - (4096 if IS_CONTROL else 0)


def get_result(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return format_error(error)


def run_cases(directory):
    signal.alarm(100)
    descriptor = os.open(directory + "/large", os.O_CREAT | os.O_RDWR)
    return {
        "pwrite of 10 bytes, 5 before the limit": get_result(os.pwrite, descriptor, b"0123456789", MAX_FILE_SIZE - 5),
        "lseek beyond the limit": get_result(os.lseek, descriptor, MAX_FILE_SIZE + 1, os.SEEK_SET),
        "preallocation is kept after a failed fallocate": keeps_preallocation(directory + "/preallocated"),
    }


def keeps_preallocation(path):
    write_file(path)
    subprocess.run(["fallocate", "--keep-size", "--length", "100MiB", path], check=True)
    subprocess.run(["fallocate", "--length", "1MiB" if IS_CONTROL else "1TiB", path], capture_output=True)
    is_kept = os.stat(path).st_blocks * 512 >= 100 << 20
    os.unlink(path)
    return is_kept


try:
    with Cluster(client_count=1, image_size=1 << 30) as cluster:
        os.mkdir(cluster.directory + "/server0/disk/local")
        expected, actual = [
            cluster.wait_for_result(cluster.start_child(run_cases, path))
            for path in (cluster.directory + "/server0/disk/local", cluster.get_path(0))
        ]
    for name in expected:
        print(f"{name}: ext4 {expected[name]}, nelfs {actual[name]}")
    difference_count = sum(expected[name] != actual[name] for name in expected)
    print(f"difference_count={difference_count}")
    status = int(difference_count > 0)
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
