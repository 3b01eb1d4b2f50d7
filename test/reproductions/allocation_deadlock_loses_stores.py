#!/usr/bin/python3
# reproduction: bug=mapping-14 set=long expected=pass
"""mapping-14: mapping-8 with one more process on client 1, which calls posix_fallocate within the log. No fault.

Calls deadlock for seconds, mapped stores are lost, and the mapping gives SIGBUS. LINKS=0 leaves the links out, and fails
on a call above 2 s. DIRECTORY names a subdirectory for the log. CONTROL=1 leaves posix_fallocate out.
"""
import ctypes
import mmap
import os
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, HAS_LINKS, DURATION, DIRECTORY = (
    get_option("CONTROL", 0),
    get_option("LINKS", 1),
    get_option("DURATION", 30),
    get_option("DIRECTORY", ""),
)
RECORD_SIZE, MAX_RECORD_COUNT, MARK = 200, 200_000, b"M"
append_counts, is_marked, must_stop = memoryview(mmap.mmap(-1, 16)).cast("Q"), mmap.mmap(-1, MAX_RECORD_COUNT), mmap.mmap(-1, 1)
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [
    ctypes.c_void_p,
    ctypes.c_size_t,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_long,
]


def repeat_until_stop(function):
    """Return the duration of the longest call."""
    longest = 0
    while not must_stop[0]:
        start = time.monotonic()
        function()
        longest = max(longest, time.monotonic() - start)
        time.sleep(0.001)
    return round(longest, 1)


def append_records(path, appender_index):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)

    def append_record():
        os.write(descriptor, b"r" * RECORD_SIZE)
        append_counts[appender_index] += 1

    return repeat_until_stop(append_record)


def mark_records(path):
    descriptor, size = os.open(path, os.O_RDWR), MAX_RECORD_COUNT * RECORD_SIZE
    mapping = (ctypes.c_char * size).from_address(libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0))

    def mark_last_record():
        index = sum(append_counts)  # the log starts with one record
        mapping[index * RECORD_SIZE] = MARK
        is_marked[index] = 1

    longest = repeat_until_stop(mark_last_record)
    os.fsync(descriptor)
    return longest


def link_repeatedly(path):
    return repeat_until_stop(lambda: (os.link(path, path + ".link"), os.unlink(path + ".link")))


def allocate_repeatedly(path):
    descriptor = os.open(path, os.O_RDWR)
    return repeat_until_stop(lambda: os.posix_fallocate(descriptor, 0, (1 + sum(append_counts)) * RECORD_SIZE))


def run_scenario(cluster):
    os.makedirs(cluster.get_path(0, DIRECTORY), exist_ok=True)
    paths = [cluster.get_path(index, os.path.join(DIRECTORY, "log")) for index in range(2)]
    write_file(paths[0], b"r" * RECORD_SIZE)
    children = {
        "append0": cluster.start_child(append_records, paths[0], 0),
        "append1": cluster.start_child(append_records, paths[1], 1),
        "store": cluster.start_child(mark_records, paths[1]),
    }
    if not IS_CONTROL:
        children["allocate"] = cluster.start_child(allocate_repeatedly, paths[1])
    if HAS_LINKS:
        children["link"] = cluster.start_child(link_repeatedly, paths[1])
    time.sleep(DURATION)
    must_stop[0] = 1
    longest = {name: cluster.wait_for_result(child) for name, child in children.items()}
    with open(paths[0], "rb") as log:
        first_bytes = log.read()[::RECORD_SIZE]
    lost_count = sum(is_marked[index] and byte != MARK[0] for index, byte in enumerate(first_bytes))
    print(
        f"records={len(first_bytes)} lost_stores={lost_count} storer_was_killed={longest['store'] is None} longest_call_seconds={longest}"
    )
    return int(lost_count > 0 or None in longest.values() or max(longest.values()) > 2)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
