#!/usr/bin/env python3
# reproduction: bug=realwork-13 set=long expected=pass
"""On an XFS volume, one read(2) of 4 MiB returns parts of two different write(2) calls. Local XFS
makes them atomic with respect to each other.

Usage: large_read_is_torn.py NELFS_BINARY. CONTROL=1 uses 512 KiB, which is one FUSE request.
"""
import os
import sys
import time

from harness import Cluster, get_option, write_file

SIZE, DURATION = (512 << 10) if get_option("CONTROL", 0) else (4 << 20), 8


def overwrite_repeatedly(path):
    descriptor, buffers = os.open(path, os.O_WRONLY), [bytes([value]) * SIZE for value in b"ab"]
    while True:
        for buffer in buffers:
            os.pwrite(descriptor, buffer, 0)
            time.sleep(0.01)


def count_torn_reads(cluster, writer_path, reader_path):
    """Return the number of torn reads and of all reads."""
    write_file(writer_path, b"a" * SIZE)
    writer = cluster.start_child(overwrite_repeatedly, writer_path)
    torn_count, read_count, end = 0, 0, time.monotonic() + DURATION
    with open(reader_path, "rb", buffering=0) as reader:
        while time.monotonic() < end:
            data = os.pread(reader.fileno(), SIZE, 0)
            torn_count, read_count = torn_count + (data != data[:1] * SIZE), read_count + 1
    cluster.kill_child(writer)
    return torn_count, read_count


try:
    with Cluster(options=["--file-system", "xfs"]) as cluster:
        # The server's own disk, outside the export, is the local disk of the comparison.
        local_count, local_total = count_torn_reads(cluster, *[cluster.directory + "/server0/disk/comparison"] * 2)
        mount_count, mount_total = count_torn_reads(cluster, cluster.get_path(0, "file"), cluster.get_path(1, "file"))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
print(
    f"{'BUG' if mount_count else 'OK'}: {mount_count} of {mount_total} reads torn on the mount, {local_count} of {local_total} on local XFS"
)
sys.exit(2 if local_count else int(mount_count > 0))
