#!/usr/bin/env python3
# reproduction: bug=realwork-12 set=quick expected=pass
"""statfs(2) does not show the space of an unlink that has returned. A cache cleaner that deletes the
oldest file until enough space is free therefore deletes more files than on a local disk.

Usage: cleanup_deletes_too_many_files.py NELFS_BINARY. CONTROL=1 waits 2 s after each unlink.
"""
import os
import subprocess
import sys
import time

from harness import Cluster, get_option, write_file

FILE_COUNT, FILE_SIZE, REQUIRED_COUNT = 60, 1 << 20, 2


def get_free_size(directory):
    usage = os.statvfs(directory)
    return usage.f_bavail * usage.f_frsize


def count_deletions(cluster, directory):
    os.mkdir(directory)
    for index in range(FILE_COUNT):
        write_file(f"{directory}/{index}", b"c" * FILE_SIZE)
    subprocess.run(["sync", "-f", cluster.directory + "/server0/disk"], check=True)
    time.sleep(2)
    required_size, deletion_count = get_free_size(directory) + REQUIRED_COUNT * FILE_SIZE - FILE_SIZE // 2, 0
    while get_free_size(directory) < required_size and deletion_count < FILE_COUNT:
        os.unlink(f"{directory}/{deletion_count}")
        deletion_count += 1
        time.sleep(2 * get_option("CONTROL", 0))
    return deletion_count


try:
    with Cluster(client_count=1) as cluster:
        # The server's own disk, outside the export, is the local disk of the comparison.
        local_count = count_deletions(cluster, cluster.directory + "/server0/disk/comparison")
        mount_count = count_deletions(cluster, cluster.get_path(0, "cache"))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
is_broken = mount_count > REQUIRED_COUNT
print(
    f"{'BUG' if is_broken else 'OK'}: the cleaner deleted {mount_count} of {FILE_COUNT} files on the mount, and {local_count} on the local disk"
)
sys.exit(2 if local_count != REQUIRED_COUNT else int(is_broken))
