#!/usr/bin/python3
# reproduction: bug=caches-3 set=long expected=pass
"""caches-3: client 0's truncation of a file with a dirty mapped page takes 2 s while client 1 reads it with sendfile. No fault.

CONTROL=1 leaves the readers out.
"""
import contextlib
import mmap
import os
import random
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, DURATION, FILE_SIZE, STALL_TIME = get_option("CONTROL", 0), get_option("DURATION", 20), 24 * 4096, 1.9


def read_file_forever(path):
    source, sink = os.open(path, os.O_RDONLY), os.open("/dev/null", os.O_WRONLY)
    while True:
        with contextlib.suppress(OSError):
            os.sendfile(sink, source, random.randrange(FILE_SIZE), 4096)
        time.sleep(random.random() * 0.003)


def measure_truncations(path):
    descriptor = os.open(path, os.O_RDWR)
    mapping, end, latencies = mmap.mmap(descriptor, FILE_SIZE), time.monotonic() + DURATION, []
    while time.monotonic() < end:
        mapping[random.randrange(FILE_SIZE)] = 1
        start = time.monotonic()
        os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))
        latencies.append(time.monotonic() - start)
        os.ftruncate(descriptor, FILE_SIZE)
    return latencies


def run_scenario(cluster):
    write_file(cluster.get_path(0, "file"), bytes(FILE_SIZE))
    readers = [cluster.start_child(read_file_forever, cluster.get_path(1, "file")) for _ in range(0 if IS_CONTROL else 3)]
    latencies = cluster.wait_for_result(cluster.start_child(measure_truncations, cluster.get_path(0, "file")))
    for child in readers:
        cluster.kill_child(child)
    stall_count = sum(latency > STALL_TIME for latency in latencies)
    print(f"{stall_count} of {len(latencies)} truncations took over {STALL_TIME} s; the maximum is {max(latencies):.2f} s")
    return int(stall_count > 0)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
