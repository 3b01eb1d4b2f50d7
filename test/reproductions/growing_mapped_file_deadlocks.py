#!/usr/bin/python3
# reproduction: bug=programs-2 set=long expected=pass
"""programs-2: mounts that extend a mapped file with ftruncate under flock, and store to it, deadlock for seconds. No fault.

Meanwhile client 0 appends to an unrelated log. After each append has returned, client 1 checks the log's size with
sendfile, and stores to the new record through a mapping. CONTROL=1 extends the mapped file with pwrite.
"""
import ctypes
import fcntl
import mmap
import os
import random
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, DURATION = get_option("CONTROL", 0), get_option("DURATION", 20)
CLIENT_COUNT, FILE_COUNT = get_option("CLIENTS", 2), get_option("FILES", 1)
RECORD_SIZE, MAX_RECORD_COUNT, MARK = 1000, 50_000, b"M"
record_counts, must_stop = memoryview(mmap.mmap(-1, 8 * FILE_COUNT)).cast("Q"), mmap.mmap(-1, 1)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


def map_file(descriptor):
    size = MAX_RECORD_COUNT * RECORD_SIZE
    return (ctypes.c_char * size).from_address(libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0))


def repeat_until_stop(function):
    """Return the duration of the longest call."""
    longest = 0
    while not must_stop[0]:
        start = time.monotonic()
        function()
        longest = max(longest, time.monotonic() - start)
        time.sleep(random.random() * 0.004)
    return round(longest, 1)


def extend_repeatedly(path, file_index):
    descriptor = os.open(path, os.O_RDWR)

    def add_record():
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        size = record_counts[file_index] * RECORD_SIZE
        if IS_CONTROL:
            os.pwrite(descriptor, bytes(RECORD_SIZE), size)
        else:
            os.ftruncate(descriptor, size + RECORD_SIZE)
        record_counts[file_index] += 1
        fcntl.flock(descriptor, fcntl.LOCK_UN)

    return {"longest": repeat_until_stop(add_record)}


def count_lost_stores(descriptor, offsets):
    os.fsync(descriptor)
    data = os.pread(descriptor, MAX_RECORD_COUNT * RECORD_SIZE, 0)
    return sum(data[offset] != MARK[0] for offset in offsets)


def store_repeatedly(path, file_index, client_index):
    descriptor, offsets = os.open(path, os.O_RDWR), set()
    mapping = map_file(descriptor)

    def mark_last_record():
        offset = (record_counts[file_index] - 1) * RECORD_SIZE + client_index
        mapping[offset] = MARK
        offsets.add(offset)

    return {"longest": repeat_until_stop(mark_last_record), "lost_stores": count_lost_stores(descriptor, offsets)}


def check_unrelated_log(cluster):
    appender = os.open(cluster.get_path(0, "data/log"), os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    reader, sink, counts = os.open(cluster.get_path(1, "data/log"), os.O_RDONLY), os.open("/dev/null", os.O_WRONLY), [0, 0]

    def append_and_copy():
        os.write(appender, b"r" * RECORD_SIZE)
        counts[1] += os.sendfile(sink, reader, counts[0] * RECORD_SIZE, RECORD_SIZE) != RECORD_SIZE
        counts[0] += 1

    return {"longest_log_call": repeat_until_stop(append_and_copy), "short_log_copies": counts[1]}


def run_scenario(cluster):
    os.mkdir(cluster.get_path(0, "data"))
    children = [cluster.start_child(check_unrelated_log, cluster)]
    for file_index in range(FILE_COUNT):
        name, record_counts[file_index] = f"data/table{file_index}", 1
        write_file(cluster.get_path(0, name), bytes(RECORD_SIZE))
        for client_index in range(CLIENT_COUNT):
            path = cluster.get_path(client_index, name)
            children.append(cluster.start_child(extend_repeatedly, path, file_index))
            children.append(cluster.start_child(store_repeatedly, path, file_index, client_index))
    time.sleep(DURATION)
    must_stop[0] = 1
    results = [cluster.wait_for_result(child) for child in children]
    failed_count, results = results.count(None), list(filter(None, results))
    maxima = {
        key: max(result.get(key, 0) for result in results) for key in ("longest", "lost_stores", "longest_log_call", "short_log_copies")
    }
    print(f"records={sum(record_counts)} failed_processes={failed_count}", *(f"{key}={value}" for key, value in maxima.items()))
    return int(failed_count + maxima["lost_stores"] + maxima["short_log_copies"] > 0 or maxima["longest"] > 2)


try:
    with Cluster(CLIENT_COUNT, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
