#!/usr/bin/python3
# reproduction: bug=storage-4 set=long expected=pass
"""On a full disk, a write above 1 MiB that follows the unlink of a large file gets ENOSPC.

FILE_SYSTEM selects ext4 or xfs. CONTROL=1 writes 512 KiB instead of 2 MiB.
"""
import errno
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

write_size = 512 << 10 if get_option("CONTROL", 0) else 2 << 20
file_system = get_option("FILE_SYSTEM", "ext4")
ROUND_COUNT = 6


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


def count_failures(directory):
    signal.alarm(120)
    output = os.open(directory + "/output", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    data, failure_count = b"x" * write_size, 0
    for _ in range(ROUND_COUNT):
        fill_disk(directory + "/filler")
        time.sleep(0.5)
        os.unlink(directory + "/filler")
        try:
            os.write(output, data)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            failure_count += 1
        time.sleep(0.5)
    return failure_count


def main():
    with Cluster(options=("--file-system", file_system), image_size=512 << 20) as cluster:
        local_directory = cluster.directory + "/server0/disk/local"
        os.mkdir(local_directory)
        local_count, remote_count = (
            int(cluster.wait_for_result(cluster.start_child(count_failures, directory)))
            for directory in (local_directory, cluster.get_path(0))
        )
    print(
        f"{file_system}: ENOSPC from a write of {write_size} bytes after unlinking the file that filled the disk: "
        f"nelfs {remote_count} of {ROUND_COUNT}, local disk {local_count}"
    )
    return 2 if local_count else int(remote_count > 0)


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
