#!/usr/bin/python3
# reproduction: bug=mount-2 set=quick expected=pass
"""copy_file_range into a file discards stores to a MAP_SHARED mapping of bytes outside the copied range.

On one mount, one process increments a counter in the file's 64-byte header through a shared mapping, and another
copies 4 MiB to offset 64. CONTROL=1 copies with pread and pwrite. LOCAL=1 runs with the trigger on a local disk.
"""
import mmap
import multiprocessing
import os
import struct
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

HEADER_SIZE, COPY_SIZE, COPY_COUNT = 64, 4 << 20, 20


def increment_counter(path, is_finished):
    descriptor, increment_count = os.open(path, os.O_RDWR), 0
    with mmap.mmap(descriptor, HEADER_SIZE) as mapping:
        while not is_finished.is_set():
            mapping[:8] = struct.pack("q", struct.unpack("q", mapping[:8])[0] + 1)
            increment_count += 1
            time.sleep(0.0002)
        mapping.flush()
    os.close(descriptor)
    return increment_count


def run_copies(cluster):
    get_path = (lambda _, name: f"{cluster.local_directory}/{name}") if get_option("LOCAL", 0) else cluster.get_path
    write_file(get_path(0, "source"), os.urandom(COPY_SIZE))
    write_file(get_path(0, "target"), bytes(HEADER_SIZE))
    is_finished = multiprocessing.Event()
    counter = cluster.start_child(increment_counter, get_path(0, "target"), is_finished)
    source, target = os.open(get_path(0, "source"), os.O_RDONLY), os.open(get_path(0, "target"), os.O_WRONLY)
    time.sleep(0.5)
    for _ in range(COPY_COUNT):
        if get_option("CONTROL", 0):
            count = os.pwrite(target, os.pread(source, COPY_SIZE, 0), HEADER_SIZE)
        else:
            count = os.copy_file_range(source, target, COPY_SIZE, 0, HEADER_SIZE)
        assert count == COPY_SIZE, f"the copy returned {count}, expected {COPY_SIZE}"
    os.close(source)
    os.close(target)
    is_finished.set()
    expected = cluster.wait_for_result(counter)
    assert expected, "the counter process failed"
    with open(get_path(1, "target"), "rb") as result:
        return expected, struct.unpack("q", result.read(8))[0]


try:
    with Cluster(2) as cluster:
        expected, actual = run_copies(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"counter={actual}, expected {expected}; msync and close succeeded")
sys.exit(int(actual != expected))
