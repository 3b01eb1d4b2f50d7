#!/usr/bin/python3
# reproduction: bug=mapping-4 set=long expected=pass
"""mapping-4: each release of a read lock drops all clean pages of a file that is open O_RDWR. One mount, no store.

The program loads 200 random bytes under flock(LOCK_SH), through a PROT_READ mapping, as SQLite does with mmap_size.
CONTROL=1 takes the lock on another file.
"""
import fcntl
import mmap
import os
import random
import sys
import traceback

from harness import Cluster, get_option, measure_calls, write_file

IS_CONTROL, FILE_SIZE, MAX_MILLISECONDS = get_option("CONTROL", 0), 64 << 20, 50


def measure_queries(cluster):
    descriptor = os.open(cluster.get_path(0, "table"), os.O_RDWR)
    locked = os.open(cluster.get_path(0, "other"), os.O_RDWR | os.O_CREAT) if IS_CONTROL else descriptor
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    mapping[::4096]

    def run_query():
        fcntl.flock(locked, fcntl.LOCK_SH)
        for _ in range(200):
            mapping[random.randrange(FILE_SIZE)]
        fcntl.flock(locked, fcntl.LOCK_UN)

    return measure_calls(run_query, 4)


def run_scenario(cluster):
    write_file(cluster.get_path(0, "table"), os.urandom(FILE_SIZE))
    latencies = cluster.wait_for_result(cluster.start_child(measure_queries, cluster))
    print(f"query_milliseconds={latencies}")
    return int(latencies["p50"] > MAX_MILLISECONDS)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
