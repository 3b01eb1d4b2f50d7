#!/usr/bin/python3
# reproduction: bug=mount-17 set=quick expected=pass
"""After a process is killed in a write above 1 MiB, sendfile on its mount shows a part of the write, and pread all of it.

One client. The writer appends 8 MiB records and gets SIGKILL. A descriptor that was already open is then read
with sendfile and with pread. CONTROL=1 writes records of 512 KiB, which the kernel does not split.
"""
import os
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

RECORD_SIZE, TRIAL_COUNT = 512 << 10 if get_option("CONTROL", 0) else 8 << 20, 10


def append_records(path):
    descriptor, record = os.open(path, os.O_WRONLY | os.O_APPEND), b"x" * RECORD_SIZE
    for _ in range(100):
        os.write(descriptor, record)


def measure_sizes(cluster, path):
    write_file(path)
    reader, sink = os.open(path, os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    writer = cluster.start_child(append_records, path)
    time.sleep(0.1)
    cluster.kill_child(writer)
    sizes = os.sendfile(sink, reader, 0, 1 << 30), len(os.pread(reader, 101 * RECORD_SIZE, 0))
    os.close(reader)
    os.close(sink)
    os.unlink(path)
    return sizes


try:
    with Cluster(1) as cluster:
        results = [measure_sizes(cluster, cluster.get_path(0, f"log{index}")) for index in range(TRIAL_COUNT)]
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
differences = [sizes for sizes in results if sizes[0] != sizes[1]]
print(f"partial_count={len(differences)} of {TRIAL_COUNT}; first (sendfile, pread) byte counts: {differences[:1]}")
sys.exit(int(bool(differences)))
