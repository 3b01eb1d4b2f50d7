#!/usr/bin/python3
# reproduction: bug=transfers-9 set=quick expected=pass
"""transfers-9, B6, B9: after a large io_uring append with a short count, the next append fails and writes nothing.

The first buffer is a 4 MiB mapping of a 2 MiB file. The second is ordinary memory.
CONTROL=1 uses a local directory. With READABLE_SIZE=4194304 the first append is complete.
"""
import mmap
import os

from harness import compare_with_local_disk, get_option
from io_uring_ring import OP_WRITE, Ring, get_address

BUFFER_SIZE, READABLE_SIZE = 4 << 20, get_option("READABLE_SIZE", 2 << 20)


def append_twice(directory, _):
    """Return both results and the file's size."""
    source = os.memfd_create("source")
    os.ftruncate(source, BUFFER_SIZE)
    buffers = [mmap.mmap(source, BUFFER_SIZE), bytearray(b"record\n")]
    os.ftruncate(source, READABLE_SIZE)
    ring, descriptor = Ring(), os.open(directory + "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    return [
        *(ring.run_request(OP_WRITE, descriptor, get_address(buffer), len(buffer), 0) for buffer in buffers),
        os.fstat(descriptor).st_size,
    ]


compare_with_local_disk(append_twice)
