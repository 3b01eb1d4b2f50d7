#!/usr/bin/python3
# reproduction: bug=mapping-13 set=long expected=pass
"""mapping-13: a program that truncates and rewrites its mapped file deadlocks with a read-only user of its pages on another mount.

Client 0 repeats: ftruncate to zero and to one page, and store to it. Client 1 opens the file O_RDONLY, and reads the latest stored page.
VARIANT=grow only adds pages, and also allows READER=load. CONTROL=1 reads with pread.
"""
import ctypes
import mmap
import os
import sys
import traceback

from harness import Cluster, get_option, measure_calls, write_file

READER, VARIANT = "pread" if get_option("CONTROL", 0) else get_option("READER", "sendfile"), get_option("VARIANT", "rewrite")
DURATION, PAGE_SIZE, MAX_SIZE = get_option("DURATION", 15), 4096, 256 << 20
stored_counts = memoryview(mmap.mmap(-1, 8)).cast("Q")
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [
    ctypes.c_void_p,
    ctypes.c_size_t,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_long,
]


def map_file(descriptor, protection):
    return (ctypes.c_char * MAX_SIZE).from_address(libc.mmap(None, MAX_SIZE, protection, mmap.MAP_SHARED, descriptor, 0))


def write_pages(path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = map_file(descriptor, mmap.PROT_READ | mmap.PROT_WRITE)

    def add_page():
        if VARIANT == "rewrite":
            os.ftruncate(descriptor, 0)
        index = stored_counts[0] * (VARIANT == "grow")
        os.ftruncate(descriptor, (index + 1) * PAGE_SIZE)
        mapping[index * PAGE_SIZE] = b"s"
        stored_counts[0] = index + 1

    return measure_calls(add_page, DURATION, 0.002)


def read_pages(path):
    descriptor, (pipe_output, pipe_input), wrong_values = os.open(path, os.O_RDONLY), os.pipe(), []
    mapping = map_file(descriptor, mmap.PROT_READ)

    def read_last_page():
        offset = (stored_counts[0] - 1) * PAGE_SIZE
        if READER == "sendfile":
            value = os.read(pipe_output, 1) if os.sendfile(pipe_input, descriptor, offset, 1) else b""
        else:
            value = mapping[offset] if READER == "load" else os.pread(descriptor, 1, offset)
        if value != b"s" and VARIANT == "grow":
            wrong_values.append(value)

    return {**measure_calls(read_last_page, DURATION, 0.002), "wrong_count": len(wrong_values)}


def run_scenario(cluster):
    write_file(cluster.get_path(0, "file"), b"s" * PAGE_SIZE)
    stored_counts[0] = 1
    children = [cluster.start_child(function, cluster.get_path(index, "file")) for index, function in enumerate((write_pages, read_pages))]
    writer, reader = (cluster.wait_for_result(child) for child in children)
    print(f"variant={VARIANT} reader={READER} writer_milliseconds={writer} reader_milliseconds={reader or 'killed by a signal'}")
    return int(not writer or not reader or writer["max"] > 1500 or reader["wrong_count"] > 0)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
