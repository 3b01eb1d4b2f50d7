#!/usr/bin/env python3
# reproduction: bug=realwork-5 set=long expected=pass
"""sendfile(2) that follows a log delivers NUL bytes in place of a record that another process is
appending, on the same mount or on another.

Usage: sendfile_returns_zeros.py NELFS_BINARY. CONTROL=1 follows the log with pread(2) instead.
"""
import os
import random
import sys
import time

from harness import Cluster, get_option, write_file

DURATION = 12


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"r" * random.randrange(1, 700))


def count_zero_bytes(cluster, appender_path, path, duration):
    """Return the number of NUL bytes and of all bytes that were delivered."""
    write_file(path)
    appender = cluster.start_child(append_records, appender_path)
    source, output = os.open(path, os.O_RDONLY), os.memfd_create("output")
    offset, end = 0, time.monotonic() + duration
    while time.monotonic() < end and offset < 200 << 20:
        if get_option("CONTROL", 0):
            offset += os.write(output, os.pread(source, 1 << 20, offset))
        else:
            offset += os.sendfile(output, source, offset, 1 << 20)
    cluster.kill_child(appender)
    if 0 in os.pread(source, offset, 0):
        raise RuntimeError(f"{path} itself contains NUL bytes")
    zero_count = os.pread(output, offset, 0).count(0)
    os.close(source)
    os.close(output)
    return zero_count, offset


try:
    with Cluster() as cluster:
        local_count, local_total = count_zero_bytes(cluster, *[cluster.local_directory + "/log"] * 2, 2)
        same_count, same_total = count_zero_bytes(cluster, *[cluster.get_path(0, "same")] * 2, DURATION)
        other_count, other_total = count_zero_bytes(cluster, cluster.get_path(1, "other"), cluster.get_path(0, "other"), DURATION)
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
is_broken = bool(same_count or other_count)
print(
    f"{'BUG' if is_broken else 'OK'}: {same_count} NUL bytes among {same_total} with the appender on the same mount, {other_count} among {other_total} "
    f"with it on another, {local_count} among {local_total} on the local disk"
)
sys.exit(2 if local_count else int(is_broken))
