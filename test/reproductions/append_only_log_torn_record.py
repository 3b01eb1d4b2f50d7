#!/usr/bin/python3
# reproduction: bug=storage-7 set=quick expected=pass
"""On a full disk, an append to an append-only (chattr +a) file lands in part.

FILE_SYSTEM selects ext4 or xfs. CONTROL=1 omits chattr +a.
"""
import errno
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

is_control = get_option("CONTROL", 0)
file_system = get_option("FILE_SYSTEM", "ext4")
RECORD_SIZE = 3000


def fill_disk(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    offset, step = os.fstat(descriptor).st_size, 64 << 20
    while step >= 4096:
        try:
            os.posix_fallocate(descriptor, offset, step)
            offset += step
        except OSError:
            step //= 2
    os.close(descriptor)


def run_case(cluster):
    signal.alarm(120)
    descriptor = os.open(cluster.get_path(0, "build.log"), os.O_WRONLY | os.O_APPEND)
    fill_disk(cluster.get_path(0, "filler"))
    short_counts = []
    try:
        while True:
            if (count := os.write(descriptor, b"x" * (RECORD_SIZE - 1) + b"\n")) != RECORD_SIZE:
                short_counts.append(count)
    except OSError as error:
        assert error.errno == errno.ENOSPC, error
    return os.fstat(descriptor).st_size, short_counts


def main():
    with Cluster(options=("--file-system", file_system), image_size=512 << 20) as cluster:
        cluster.send_signal("server0", signal.SIGTERM)
        while cluster.read_status("server0", "VmRSS"):
            time.sleep(0.05)
        export_path = cluster.directory + "/server0/disk/export/build.log"
        write_file(export_path, b"x" * (RECORD_SIZE - 1) + b"\n")
        if not is_control:
            subprocess.run(["chattr", "+a", export_path], check=True)
        cluster.run_command("start", "server0")
        size, short_counts = cluster.wait_for_result(cluster.start_child(run_case, cluster))
    print(f"{file_system}: the log ends with {size % RECORD_SIZE} bytes of a {RECORD_SIZE}-byte record; short counts: {short_counts}")
    return int(size % RECORD_SIZE != 0)


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
