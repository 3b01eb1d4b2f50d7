#!/usr/bin/python3
# reproduction: bug=traces-2 set=long expected=pass
"""A write above 1 MiB from a buffer that another process updates is refused (append) or torn (overwrite).

The buffer is shared memory whose first 8 bytes are a timestamp. CONTROL=1 leaves it unchanged. LOCAL=1 uses the local disk.
"""
import collections
import mmap
import multiprocessing
import os
import sys
import time
import traceback

from harness import Cluster, format_error, get_option

IS_CONTROL, IS_LOCAL = get_option("CONTROL", 0) == 1, get_option("LOCAL", 0) == 1
BUFFER_SIZE, STAMP_SIZE, ROUND_COUNT = 4 << 20, 8, 30
buffers = [mmap.mmap(-1, BUFFER_SIZE), mmap.mmap(-1, BUFFER_SIZE)]
barrier = multiprocessing.Barrier(3, timeout=60)


def update_timestamps():
    while not IS_CONTROL:
        for buffer in buffers:
            buffer[:STAMP_SIZE] = time.monotonic_ns().to_bytes(STAMP_SIZE, "little")


def count_append_results(path):
    results = collections.Counter()
    with open(path, "ab", buffering=0) as file:
        for _ in range(ROUND_COUNT):
            try:
                results[str(file.write(buffers[0]))] += 1
            except OSError as error:
                results[format_error(error)] += 1
            file.truncate(0)
    return dict(results)


def overwrite_file(path, buffer):
    descriptor = os.open(path, os.O_WRONLY)
    for _ in range(ROUND_COUNT):
        barrier.wait()
        if os.pwrite(descriptor, buffer, 0) != BUFFER_SIZE:
            raise RuntimeError("pwrite has returned a short count")
        barrier.wait()


def count_mixed_results(cluster, paths):
    """Return in how many rounds the file has bytes of both concurrent writes, after both have returned."""
    writers, mixed_count = [cluster.start_child(overwrite_file, path, buffer) for path, buffer in zip(paths, buffers)], 0
    for _ in range(ROUND_COUNT):
        barrier.wait()
        barrier.wait()
        with open(paths[0], "rb") as file:
            data = file.read()[STAMP_SIZE:]
        mixed_count += b"A" in data and b"B" in data
    for writer in writers:
        cluster.wait_for_result(writer)
    return mixed_count


def main():
    buffers[0][:], buffers[1][:] = b"A" * BUFFER_SIZE, b"B" * BUFFER_SIZE
    with Cluster(2, image_size=1 << 30) as cluster:
        paths = [cluster.local_directory + "/file" if IS_LOCAL else cluster.get_path(index, "file") for index in range(2)]
        updater = cluster.start_child(update_timestamps)
        append_results = count_append_results(paths[0])
        mixed_count = count_mixed_results(cluster, paths)
        cluster.kill_child(updater)
    print(f"append_results={append_results} mixed_overwrite_count={mixed_count} of {ROUND_COUNT}")
    return int(list(append_results) != [str(BUFFER_SIZE)] or mixed_count > 0)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
