#!/usr/bin/env python3
# reproduction: bug=realwork-14 set=quick expected=st_ctime differs from st_mtime
"""After a write, st_ctime is later than st_mtime. On a local disk they are equal, which Python's
test_posixpath (test_filetime) asserts.

Usage: ctime_differs_from_mtime.py NELFS_BINARY. CONTROL=1 checks the local disk only.
"""
import os
import sys

from harness import Cluster, get_option

WRITE_COUNT = 300


def count_differences(path):
    difference_count = 0
    for _ in range(WRITE_COUNT):
        with open(path, "ab", buffering=0) as output:
            output.write(b"x")
        status = os.stat(path)
        difference_count += status.st_ctime_ns != status.st_mtime_ns
    return difference_count


try:
    with Cluster(client_count=1) as cluster:
        local_count = count_differences(cluster.local_directory + "/file")
        mount_count = 0 if get_option("CONTROL", 0) else count_differences(cluster.get_path(0, "file"))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
print(
    f"{'BUG' if mount_count else 'OK'}: st_ctime differs from st_mtime after {mount_count} of {WRITE_COUNT} writes on the mount, {local_count} on the local disk"
)
sys.exit(2 if local_count else int(mount_count > 0))
