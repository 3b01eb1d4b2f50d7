#!/usr/bin/python3
# reproduction: bug=storage-6 set=long expected=pass
"""After a failed writeback on the server, a read returns data older than an fsynced overwrite, with no error.

The server's loop device fails writes while its own image file is immutable. POSIX_FADV_DONTNEED
stands for memory pressure. FILE_SYSTEM selects ext4 or xfs. CONTROL=1 leaves the device healthy.
"""
import ctypes
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

is_control = get_option("CONTROL", 0)
file_system = get_option("FILE_SYSTEM", "ext4")
SYNC_FILE_RANGE_WRITE = 2


def run_case(cluster):
    signal.alarm(120)
    disk = cluster.directory + "/server0/disk"
    write_file(cluster.get_path(0, "state"), b"old" * 4096)
    time.sleep(6.5)  # the tree sync
    descriptor = os.open(cluster.get_path(0, "state"), os.O_WRONLY | os.O_DSYNC)
    os.write(descriptor, b"new" * 4096)
    os.fsync(descriptor)
    os.close(descriptor)
    time.sleep(0.2)
    backing = os.open(disk + "/export/state", os.O_RDONLY | os.O_NOATIME)
    if not is_control:
        subprocess.run(["chattr", "+i", disk + ".img"], check=True)
    try:
        # As the kernel's flusher does. This does not consume the error.
        ctypes.CDLL(None).sync_file_range(backing, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)
        time.sleep(0.3)
    finally:
        subprocess.run(["chattr", "-i", disk + ".img"], check=True)
    os.posix_fadvise(backing, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(backing)
    try:
        with open(cluster.get_path(1, "state"), "rb") as result:
            return result.read()[:6].decode()
    except OSError as error:
        return format_error(error)


def main():
    with Cluster(options=("--file-system", file_system), image_size=512 << 20) as cluster:
        content = cluster.wait_for_result(cluster.start_child(run_case, cluster))
    assert content is not None
    print(f"{file_system}: expected 'newnew' or an error; another client reads {content!r}")
    return int(content not in ("newnew", "EIO", "ETIMEDOUT"))


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
