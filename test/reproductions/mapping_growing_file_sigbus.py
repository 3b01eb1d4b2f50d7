#!/usr/bin/env python3
# reproduction: bug=realwork-6 set=long expected=pass
"""A process that maps st_size bytes of a file that only grows gets SIGBUS inside that size, while
another process on the same mount appends to the file.

Usage: mapping_growing_file_sigbus.py NELFS_BINARY. CONTROL=1 leaves out the appender.
"""
import mmap
import os
import resource
import signal
import sys
import time

from harness import Cluster, get_option, write_file

DURATION = 8


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"r" * 4096)
        time.sleep(0.001)


def map_repeatedly(path, end, counters):
    while time.monotonic() < end:
        counters[0] += 1
        descriptor = os.open(path, os.O_RDONLY)
        with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:  # A length of 0 selects the st_size of fstat.
            mapping[-1]
        os.close(descriptor)


def count_signals(cluster, path):
    """Return the number of readers that SIGBUS killed, and the number of mappings."""
    write_file(path, b"r" * 4096)
    appender = None if get_option("CONTROL", 0) else cluster.start_child(append_records, path)
    signal_count, end, counters = 0, time.monotonic() + DURATION, memoryview(mmap.mmap(-1, 8)).cast("Q")
    while time.monotonic() < end:
        pid, _ = cluster.start_child(map_repeatedly, path, end, counters)
        status = os.waitpid(pid, 0)[1]
        cluster.child_pids.remove(pid)
        signal_count += os.WIFSIGNALED(status) and os.WTERMSIG(status) == signal.SIGBUS
    if appender:
        cluster.kill_child(appender)
    return signal_count, counters[0]


try:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with Cluster(client_count=1) as cluster:
        local_count, local_total = count_signals(cluster, cluster.local_directory + "/log")
        mount_count, mount_total = count_signals(cluster, cluster.get_path(0, "log"))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
print(
    f"{'BUG' if mount_count else 'OK'}: SIGBUS in {mount_count} of {mount_total} mappings on the mount, {local_count} of {local_total} on the local disk"
)
sys.exit(2 if local_count else int(mount_count > 0))
