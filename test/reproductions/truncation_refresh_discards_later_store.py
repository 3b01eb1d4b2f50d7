#!/usr/bin/python3
# reproduction: bug=caches-1 set=long expected=pass
"""caches-1: client 1 loses a store that it makes after client 0's truncation has returned. No fault.

In each round client 0 truncates a mapped file. Then client 1 extends it with pwrite, stores to its own
mapping, and calls fsync. Other processes on client 1 only read the file, with sendfile.
CONTROL=1 leaves those readers out. LOCAL=1 uses a local directory.
"""
import contextlib
import mmap
import os
import random
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, IS_LOCAL, DURATION = get_option("CONTROL", 0), get_option("LOCAL", 0), get_option("DURATION", 22)
FILE_COUNT, READER_COUNT, FILE_SIZE = get_option("FILES", 6), get_option("READERS", 3), get_option("PAGES", 256) * 4096
TRUNCATED_SIZE, HAS_DIRTY_PAGE = 5000, get_option("DIRTY", 1)


def read_file_forever(path):
    source, sink = os.open(path, os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    while True:
        with contextlib.suppress(OSError):
            os.sendfile(sink, source, random.randrange(FILE_SIZE), 4096)
        time.sleep(random.random() * 0.003)


def count_lost_stores(paths):
    """Return the number of rounds, and the number in which client 0 does not read the fsynced store."""
    truncator, writer = (os.open(path, os.O_RDWR) for path in paths)
    truncator_mapping, writer_mapping = mmap.mmap(truncator, FILE_SIZE), mmap.mmap(writer, FILE_SIZE)
    end, round_count, lost_count = time.monotonic() + DURATION, 0, 0
    while time.monotonic() < end:
        if HAS_DIRTY_PAGE:
            truncator_mapping[random.randrange(FILE_SIZE)] = 1
        os.ftruncate(truncator, TRUNCATED_SIZE)
        os.pwrite(writer, b"w", FILE_SIZE - 1)
        offset = random.randrange(2 * TRUNCATED_SIZE, FILE_SIZE - 1)
        writer_mapping[offset] = ord("S")
        os.fsync(writer)
        round_count += 1
        lost_count += os.pread(truncator, 1, offset) != b"S"
    return round_count, lost_count


def run_scenario(cluster):
    readers, checkers = [], []
    for file_index in range(FILE_COUNT):
        name = f"file{file_index}"
        paths = [f"{cluster.local_directory}/{name}" if IS_LOCAL else cluster.get_path(index, name) for index in range(2)]
        write_file(paths[0], bytes(FILE_SIZE))
        readers += [cluster.start_child(read_file_forever, paths[1]) for _ in range(0 if IS_CONTROL else READER_COUNT)]
        checkers.append(cluster.start_child(count_lost_stores, paths))
    results = [cluster.wait_for_result(child) for child in checkers]
    for child in readers:
        cluster.kill_child(child)
    round_count, lost_count = (sum(column) for column in zip(*filter(None, results)))
    print(f"{lost_count} of {round_count} fsynced stores are lost; {results.count(None)} of {FILE_COUNT} writers died")
    return int(lost_count > 0 or None in results)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
