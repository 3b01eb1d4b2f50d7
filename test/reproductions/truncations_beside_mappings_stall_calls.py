#!/usr/bin/python3
# reproduction: bug=mounts-4 set=long expected=errors=\{\} slow_workers=[1-9]
"""mounts-4: single calls take several seconds while clients truncate a file that they store to through mappings. No fault.

On each of three mounts one process stores to a shared mapping. Two mounts also resize the file, always beyond the mapped range,
and the third calls fchmod, pwrite and stat. Each call is timed by itself.
CONTROL=1 leaves out the truncations.
"""
import mmap
import os
import random

from harness import Cluster, get_option, measure_calls, run_scenario_and_exit, write_file

IS_CONTROL, DURATION, MAX_SECONDS = get_option("CONTROL", 0), get_option("SECONDS_TO_RUN", 25), 4
MAPPED_SIZE, MAX_FILE_SIZE, INTERVAL = 1 << 20, 4 << 20, 0.005


def measure_operation(path, name):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, MAPPED_SIZE)
    operations = {
        "store": lambda: mapping.__setitem__(random.randrange(MAPPED_SIZE), 1),
        "ftruncate": lambda: os.ftruncate(descriptor, random.randrange(MAPPED_SIZE, MAX_FILE_SIZE)),
        "fchmod": lambda: os.fchmod(descriptor, 0o666),
        "pwrite": lambda: os.pwrite(descriptor, b"x", random.randrange(MAX_FILE_SIZE)),
        "stat": lambda: os.stat(path),
    }
    return measure_calls(operations[name], DURATION, INTERVAL)


def run_scenario():
    workers = [(0, "store"), (1, "store"), (2, "store"), (0, "fchmod"), (0, "pwrite"), (0, "stat")]
    if not IS_CONTROL:
        workers += [(1, "ftruncate"), (2, "ftruncate")]
    with Cluster(3) as cluster:
        write_file(cluster.get_path(0, "file"), bytes(MAX_FILE_SIZE))
        children = {f"{name}{index}": cluster.start_child(measure_operation, cluster.get_path(index, "file"), name) for index, name in workers}
        results = {worker: cluster.wait_for_result(child) for worker, child in children.items()}
    seconds = {worker: round(result["max"] / 1000, 1) for worker, result in results.items()}
    errors = {worker: result["errors"] for worker, result in results.items() if result["errors"]}
    slow_count = sum(longest > MAX_SECONDS for longest in seconds.values())
    return slow_count > 0 or bool(errors), f"errors={errors} slow_workers={slow_count} longest seconds={seconds}"


run_scenario_and_exit(run_scenario)
