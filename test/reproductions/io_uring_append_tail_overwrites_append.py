#!/usr/bin/python3
# reproduction: bug=queues-4 set=long expected=pass
"""queues-4, B9, E11, D2: the last part of a repetitive io_uring append overwrites another client's acknowledged append.

One queue writes random data to files of 2 MiB and 1 MiB. It then appends SIZE bytes of zeros to the second with RWF_APPEND, while
another client appends one record with O_APPEND after a random delay. There is one request at a time and no fault.
CONTROL=1 uses a local directory. SKIP_FIRST_FILE=1 omits the first file. UNIQUE=1 appends random data. ZERO_FILES=1 writes zeros to both files.
"""
import collections
import mmap
import os
import random
import threading
import time

from harness import Cluster, get_option, run_scenario_and_exit
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE, RECORD = 1 << 20, b"o" * 100
SIZE = get_option("SIZE", BLOCK_SIZE + 4096)


def append_record(descriptor, delay):
    time.sleep(delay)
    assert os.write(descriptor, RECORD) == len(RECORD)


def append_concurrently(directory, other_directory):
    """Return the number of rounds with each result."""
    source, payload, counts = mmap.mmap(-1, 2 * BLOCK_SIZE), mmap.mmap(-1, SIZE), collections.Counter()
    if not get_option("ZERO_FILES", 0):
        source[:] = random.randbytes(len(source))
    if get_option("UNIQUE", 0):
        payload[:] = random.randbytes(SIZE)
    deadline = time.time() + get_option("SECONDS_", 10)
    while time.time() < deadline:
        ring = Ring()
        if not get_option("SKIP_FIRST_FILE", 0):
            descriptor = os.open(directory + "first", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            assert ring.run_request(OP_WRITE, descriptor, get_address(source), 2 * BLOCK_SIZE, 0) == 2 * BLOCK_SIZE
            os.close(descriptor)
        name = f"second{counts.total()}"
        descriptor = os.open(directory + name, os.O_WRONLY | os.O_CREAT)
        other_descriptor = os.open(other_directory + name, os.O_RDWR | os.O_APPEND)
        assert ring.run_request(OP_WRITE, descriptor, get_address(source), BLOCK_SIZE, 0) == BLOCK_SIZE
        thread = threading.Thread(target=append_record, args=(other_descriptor, random.uniform(0, get_option("MAXIMUM_DELAY", 0.025))))
        thread.start()
        count = ring.run_request(OP_WRITE, descriptor, get_address(payload), SIZE, 0, operation_flags=os.RWF_APPEND)
        thread.join()
        os.fsync(descriptor)
        os.fsync(other_descriptor)
        tail, appended = os.pread(other_descriptor, SIZE + BLOCK_SIZE, BLOCK_SIZE), payload[: max(count, 0)]
        if tail in (appended + RECORD, RECORD + appended):
            counts["ok" if count == SIZE else "short" if count >= 0 else f"errno {-count}"] += 1
        else:
            counts[f"WRONG count={count} growth={len(tail)} record_index={tail.find(RECORD)}"] += 1
        for open_descriptor in descriptor, other_descriptor, ring.descriptor:
            os.close(open_descriptor)
        ring.header.close()
        ring.entries.close()
        os.unlink(directory + name)
    return counts


def main():
    with Cluster(2, options=("--identity", "client")) as cluster:
        paths = (cluster.local_directory + "/",) * 2 if get_option("CONTROL", 0) else (cluster.get_path(0), cluster.get_path(1))
        counts = cluster.wait_for_result(cluster.start_child(append_concurrently, *paths))
    return any(key.startswith("WRONG") for key in counts), str(counts)


run_scenario_and_exit(main)
