#!/usr/bin/python3
# reproduction: bug=programs-5 set=long expected=pass
"""programs-5: while programs-4 blocks client 1's root, unrelated files there keep old sizes. No fault.

For each check, client 0 truncates a file and writes it again with another size. After that has returned,
client 1 uses its open descriptor. CONTROL=1 leaves the links to the log out.
"""
import ctypes
import fcntl
import mmap
import os
import struct
import sys
import termios
import time
import traceback

from harness import Cluster, get_option, measure_calls, write_file

IS_CONTROL, DURATION, APPENDER_COUNT = get_option("CONTROL", 0), get_option("DURATION", 15), get_option("APPENDERS", 6)
SIZES, MAPPING_SIZE = (30_000, 9_000, 20_000, 5_000, 41_000), 1 << 16
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]


def append_record(path):
    with open(path, "a") as log:
        log.write("record\n")


def link_and_unlink(path):
    os.link(path, path + ".snapshot")
    os.unlink(path + ".snapshot")


def check_file(cluster, call_name):
    """Return the number of rounds, and the (expected, actual) results that differ."""
    paths = [cluster.get_path(index, "data/" + call_name) for index in range(2)]
    write_file(paths[0], b"x" * 25_000)
    writer, reader, sink = os.open(paths[0], os.O_RDWR), os.open(paths[1], os.O_RDWR), os.memfd_create("copy")
    mapping = (ctypes.c_char * MAPPING_SIZE).from_address(
        libc.mmap(None, MAPPING_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, reader, 0)
    )
    end, round_count, differences = time.monotonic() + DURATION, 0, []
    while time.monotonic() < end:
        actual = size = SIZES[round_count % len(SIZES)]
        os.ftruncate(writer, 0)
        os.pwrite(writer, b"x" * size, 0)
        if call_name == "fionread":
            (actual,) = struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))
        elif call_name == "sendfile":
            os.lseek(sink, 0, os.SEEK_SET)
            actual = os.sendfile(sink, reader, 0, MAPPING_SIZE)
        else:
            mapping[size - 1] = b"M"
            os.fsync(reader)
            data = os.pread(writer, MAPPING_SIZE, 0)
            actual = len(data) if data.endswith(b"M") else f"{len(data)} bytes ending in {data[-1:]}"
        round_count += 1
        differences += [(size, actual)] * (actual != size)
        time.sleep(0.1)
    return round_count, differences


def run_scenario(cluster):
    log_path = cluster.get_path(1, "log")
    write_file(log_path)
    os.mkdir(cluster.get_path(0, "data"))
    checkers = {name: cluster.start_child(check_file, cluster, name) for name in ("fionread", "sendfile", "store")}
    time.sleep(1)
    others = [cluster.start_child(measure_calls, lambda: append_record(log_path), DURATION - 1) for _ in range(APPENDER_COUNT)]
    if not IS_CONTROL:
        others.append(cluster.start_child(measure_calls, lambda: link_and_unlink(log_path), DURATION - 1, 0.005))
    results = {name: cluster.wait_for_result(child) or (0, ["killed"]) for name, child in checkers.items()}
    for child in others:
        cluster.wait_for_result(child)
    print(*(f"{name}: {len(wrong)} wrong of {count} {wrong[:2]}" for name, (count, wrong) in results.items()), sep=", ")
    return int(any(wrong for _, wrong in results.values()))


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
