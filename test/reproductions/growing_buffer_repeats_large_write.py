#!/usr/bin/python3
# reproduction: bug=traces-6 set=long expected=pass
"""A 4 MiB write from a mapping of a file that grows during the call writes more bytes than it returns.

CONTROL=1 extends that file before the call.
"""
import collections
import ctypes
import mmap
import os
import random
import sys
import threading
import traceback

from harness import Cluster, get_option

BUFFER_SIZE, INITIAL_SIZE, ROUND_COUNT = 4 << 20, 1536 << 10, 20
libc = ctypes.CDLL(None, use_errno=True)


def count_results(path, flags):
    """Return how often each pair of returned count and file size occurred."""
    source, results = os.memfd_create("source"), collections.Counter()
    os.ftruncate(source, BUFFER_SIZE)
    buffer = ctypes.c_char.from_buffer(mmap.mmap(source, BUFFER_SIZE))
    for _ in range(ROUND_COUNT):
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | flags)
        os.ftruncate(source, BUFFER_SIZE if get_option("CONTROL", 0) else INITIAL_SIZE)
        extension = threading.Timer(random.uniform(0, 0.01), os.ftruncate, (source, BUFFER_SIZE))
        extension.start()
        count = libc.write(descriptor, ctypes.byref(buffer), ctypes.c_long(BUFFER_SIZE))
        extension.join()
        results[count, os.fstat(descriptor).st_size] += 1
        os.close(descriptor)
    return dict(results)


def main():
    with Cluster(1, image_size=1 << 30) as cluster:
        plain, append = (count_results(cluster.get_path(0, "file"), flags) for flags in (0, os.O_APPEND))
    print(f"plain={plain} append={append}")
    return int(any(count != size for count, size in [*plain, *append]))


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
