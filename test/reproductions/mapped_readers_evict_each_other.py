#!/usr/bin/python3
# reproduction: bug=mapping-1 set=long expected=pass
"""mapping-1: two mounts that only load from a mapping take its pages from each other, if one descriptor is O_RDWR.

Both mappings are PROT_READ, and nothing writes. CONTROL=1 opens both descriptors with O_RDONLY.
"""
import mmap
import os
import random
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, FILE_SIZE, DURATION, MIN_LOAD_COUNT = get_option("CONTROL", 0), 32 << 20, 5, 100_000


def count_loads(path, flags):
    mapping = mmap.mmap(os.open(path, flags), 0, prot=mmap.PROT_READ)
    load_count, end = 0, time.monotonic() + DURATION
    while time.monotonic() < end:
        mapping[random.randrange(FILE_SIZE)]
        load_count += 1
    return load_count


def run_scenario(cluster):
    write_file(cluster.get_path(0, "table"), os.urandom(FILE_SIZE))
    readers = [
        cluster.start_child(count_loads, cluster.get_path(index, "table"), flags)
        for index, flags in enumerate([os.O_RDONLY if IS_CONTROL else os.O_RDWR, os.O_RDONLY])
    ]
    load_counts = [cluster.wait_for_result(reader) for reader in readers]
    print(f"seconds={DURATION} load_counts={load_counts}")
    return int(min(load_counts) < MIN_LOAD_COUNT)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
