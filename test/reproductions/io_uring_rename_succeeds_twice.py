#!/usr/bin/python3
# reproduction: bug=callers-5 set=long expected=pass
"""Two clients rename one file to the same new name through io_uring, and both succeed.

On a local disk exactly one does, and the other gets ENOENT. CONTROL=1 uses rename(2).
"""
import ctypes
import errno
import multiprocessing
import os
import random
import sys
import time
import traceback

from harness import Cluster, get_option, write_file
from io_uring_ring import AT_FDCWD, OP_RENAME, Ring

IS_CONTROL, FILE_COUNT = get_option("CONTROL", 0) == 1, 300


def rename_file(ring, source, target):
    """Return zero or a negative errno."""
    if IS_CONTROL:
        try:
            return os.rename(source, target) or 0
        except OSError as error:
            return -error.errno
    paths = [ctypes.create_string_buffer(path.encode()) for path in (source, target)]
    return ring.run_request(OP_RENAME, AT_FDCWD, ctypes.addressof(paths[0]), AT_FDCWD & 0xFFFFFFFF, ctypes.addressof(paths[1]))


def claim_jobs(directory, barrier, seed):
    os.chdir(directory)
    ring, generator, results = Ring(), random.Random(seed), []
    for index in range(FILE_COUNT):
        barrier.wait(30)
        time.sleep(generator.random() * 0.003)
        results.append(rename_file(ring, f"{index}.queued", f"{index}.claimed"))
    return results


def count_wrong_results(cluster, directories):
    for index in range(FILE_COUNT):
        write_file(f"{directories[0]}/{index}.queued")
    barrier = multiprocessing.Barrier(2)
    children = [cluster.start_child(claim_jobs, directory, barrier, seed) for seed, directory in enumerate(directories)]
    pairs = [sorted(pair) for pair in zip(*map(cluster.wait_for_result, children))]
    return {"both_succeeded": pairs.count([0, 0]), "other": sum(pair not in ([0, 0], [-errno.ENOENT, 0]) for pair in pairs)}


def main():
    with Cluster(2) as cluster:
        expected = count_wrong_results(cluster, [cluster.local_directory] * 2)
        actual = count_wrong_results(cluster, [cluster.get_path(0), cluster.get_path(1)])
    print(f"files={FILE_COUNT} local={expected} nelfs={actual}")
    return int(actual != expected)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
