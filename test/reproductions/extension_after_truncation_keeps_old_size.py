#!/usr/bin/python3
# reproduction: bug=mounts-2 set=long expected=failures=\[\{
"""mounts-2: an ftruncate that extends a file returns after 2 s, while another mount still has the old size. No fault.

A process on each of two mounts stores to the first pages of a shared mapping. Client 1 shrinks and extends the file, always beyond
those pages. After each extension, client 0 reads the size with FIONREAD and copies the last byte with sendfile.
CONTROL=1 leaves out the stores of client 1.
"""
import fcntl
import mmap
import os
import random
import struct
import termios
import time

from harness import Cluster, get_option, run_scenario_and_exit, write_file

IS_CONTROL, DURATION = get_option("CONTROL", 0), get_option("SECONDS_TO_RUN", 40)
MAPPED_SIZE, SMALL_SIZE, LARGE_SIZE = 64 << 10, 100_000, 900_000


def store_repeatedly(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), MAPPED_SIZE)
    while True:
        mapping[:: mmap.PAGESIZE] = b"x" * (MAPPED_SIZE // mmap.PAGESIZE)
        time.sleep(0.03)


def find_stale_sizes(resized_path, read_path):
    resizer, reader, sink = os.open(resized_path, os.O_RDWR), os.open(read_path, os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    deadline, round_count, failures = time.monotonic() + DURATION, 0, []
    while time.monotonic() < deadline and len(failures) < 3:
        os.ftruncate(resizer, SMALL_SIZE)
        start, round_count = time.monotonic(), round_count + 1
        os.ftruncate(resizer, LARGE_SIZE)
        seconds = round(time.monotonic() - start, 2)
        (cached_size,) = struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))
        if cached_size != LARGE_SIZE:
            failures.append({"seconds": seconds, "size": cached_size, "sendfile": os.sendfile(sink, reader, LARGE_SIZE - 1, 1)})
        time.sleep(random.random() * 0.03)
    return round_count, failures


def run_scenario():
    with Cluster(2) as cluster:
        paths = [cluster.get_path(index, "file") for index in range(2)]
        write_file(paths[0], bytes(LARGE_SIZE))
        writers = [cluster.start_child(store_repeatedly, path) for path in paths[: 1 if IS_CONTROL else 2]]
        round_count, failures = cluster.wait_for_result(cluster.start_child(find_stale_sizes, paths[1], paths[0]))
        for writer in writers:
            cluster.kill_child(writer)
    return bool(failures), f"rounds={round_count} expected size={LARGE_SIZE} sendfile=1; failures={failures}"


run_scenario_and_exit(run_scenario)
