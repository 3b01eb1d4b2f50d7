#!/usr/bin/python3
# reproduction: bug=mount-9 set=long expected=pass
"""A file's only writer overwrites its own records, on a single mount, while other processes only stat the file.

The writer repeats lseek(SEEK_END) and write. With WRITER=mapping it instead extends the file with pwrite and then
stores the record through a MAP_SHARED mapping. The cluster has one client and no fault is injected.
CONTROL=1: the other processes call fstat, which uses no forwarded plan. LOCAL=1 runs with the trigger on a local disk.
"""
import mmap
import multiprocessing
import os
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

DURATION, POLLER_COUNT, WRITER, RECORD_SIZE = get_option("DURATION", 20), get_option("POLLERS", 4), get_option("WRITER", "seek"), 16


def poll_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.stat(descriptor if get_option("CONTROL", 0) else path)
        if interval := get_option("INTERVAL", 0.0):
            time.sleep(interval)


def write_records(path, record_count):
    descriptor, end = os.open(path, os.O_RDWR), time.monotonic() + DURATION
    if WRITER == "mapping":
        os.ftruncate(descriptor, 16 << 20)
        mapping = mmap.mmap(descriptor, 16 << 20)
        os.ftruncate(descriptor, 0)
    while time.monotonic() < end:
        record, offset = b"%015d\n" % record_count.value, record_count.value * RECORD_SIZE
        if WRITER == "mapping":
            os.pwrite(descriptor, b"\n", offset + RECORD_SIZE - 1)
            mapping[offset : offset + RECORD_SIZE] = record
        else:
            os.lseek(descriptor, 0, os.SEEK_END)
            assert os.write(descriptor, record) == RECORD_SIZE
        record_count.value += 1
    os.fsync(descriptor)
    os.close(descriptor)
    return True


def find_missing_records(cluster):
    name = get_option("NAME", "shot/render/log")
    path = f"{cluster.local_directory}/{name}" if get_option("LOCAL", 0) else cluster.get_path(0, name)
    os.makedirs(os.path.dirname(path), exist_ok=True)
    write_file(path)
    pollers = [cluster.start_child(poll_file, path) for _ in range(POLLER_COUNT)]
    record_count = multiprocessing.RawValue("q")
    assert cluster.wait_for_result(cluster.start_child(write_records, path, record_count)), "the writer failed"
    for poller in pollers:
        cluster.kill_child(poller)
    with open(path, "rb") as log:
        present = set(log.read().split(b"\n"))
    return [index for index in range(record_count.value) if b"%015d" % index not in present], record_count.value


try:
    with Cluster(1) as cluster:
        missing, record_count = find_missing_records(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"missing_record_count={len(missing)} of {record_count} after fsync and close; first: {missing[:5]}")
sys.exit(int(bool(missing)))
