#!/usr/bin/python3
# reproduction: bug=realwork-13 set=long expected=torn_count=[1-9]
"""One preadv into 1,000 buffers mixes two writes of another client, on an XFS volume. CONTROL=1 uses 50 buffers."""
import itertools
import os
import time

from harness import Cluster, get_option, run_scenario_and_exit, write_file

FILE_SIZE, BUFFER_COUNT, DURATION_SECONDS = 10_000, 50 if get_option("CONTROL", 0) else 1000, 10


def overwrite_repeatedly(path):
    descriptor = os.open(path, os.O_WRONLY)
    for value in itertools.cycle(range(256)):
        os.pwrite(descriptor, bytes([value]) * FILE_SIZE, 0)


def count_torn_reads(path):
    descriptor, buffers = os.open(path, os.O_RDONLY), [bytearray(FILE_SIZE // BUFFER_COUNT) for _ in range(BUFFER_COUNT)]
    results, end = [], time.monotonic() + DURATION_SECONDS
    while time.monotonic() < end:
        assert os.preadv(descriptor, buffers, 0) == FILE_SIZE
        results.append(len(set(b"".join(buffers))) > 1)
    return sum(results), len(results)


def run_scenario():
    with Cluster(2, options=["--file-system", "xfs"]) as cluster:
        write_file(cluster.get_path(0, "file"), bytes(FILE_SIZE))
        cluster.start_child(overwrite_repeatedly, cluster.get_path(0, "file"))
        torn_count, read_count = cluster.wait_for_result(cluster.start_child(count_torn_reads, cluster.get_path(1, "file")))
    return torn_count > 0, f"torn_count={torn_count} read_count={read_count}"


run_scenario_and_exit(run_scenario)
