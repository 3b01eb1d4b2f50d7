#!/usr/bin/python3
# reproduction: bug=mapping-12 set=long expected=pass
"""mapping-12: when several mounts only load from a file that they opened O_RDWR, one load blocks for 10 s or more. No fault is injected.

CONTROL=1 opens the file with O_RDONLY.
"""
import mmap
import os
import random
import sys
import traceback

from harness import Cluster, get_option, measure_calls, write_file

IS_CONTROL, CLIENT_COUNT, DURATION, FILE_SIZE = (
    get_option("CONTROL", 0),
    get_option("CLIENT_COUNT", 12),
    get_option("DURATION", 40),
    16 << 20,
)


def load_repeatedly(path):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY if IS_CONTROL else os.O_RDWR), 0, prot=mmap.PROT_READ)
    return measure_calls(lambda: mapping[random.randrange(FILE_SIZE)], DURATION, 0.001)


def run_scenario(cluster):
    write_file(cluster.get_path(0, "table"), os.urandom(FILE_SIZE))
    readers = [cluster.start_child(load_repeatedly, cluster.get_path(index, "table")) for index in range(CLIENT_COUNT)]
    results = [cluster.wait_for_result(reader) for reader in readers]
    print(
        f"client_count={CLIENT_COUNT} killed_count={results.count(None)} longest_load_ms={max(result['max'] for result in results if result):.0f}"
    )
    return int(None in results or max(result["max"] for result in results) > 5000)


try:
    with Cluster(CLIENT_COUNT, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
