#!/usr/bin/python3
# reproduction: bug=queues-2 set=long expected=pass
"""queues-2, B6: an io_uring write of 2 MiB is short in the middle of a file, if its second MiB equals a completed append.

The queue also has completed writes of 1 MiB at the offsets 0 and 1 MiB. There is one request at a time, none at offset -1, one client,
and no fault. CONTROL=1 uses a local directory. With SKIP_APPEND=1 there is no append.
"""
import mmap
import os

from harness import compare_with_local_disk, get_option, write_file
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE = 1 << 20


def write_blocks(directory, _):
    """Return the counts in MiB."""
    write_file(directory + "file", bytes(8 * BLOCK_SIZE))
    ring, buffer, descriptor = Ring(), mmap.mmap(-1, 2 * BLOCK_SIZE), os.open(directory + "file", os.O_WRONLY)
    buffer[:] = b"a" * BLOCK_SIZE + b"b" * BLOCK_SIZE
    requests = [(0, 1, 1, 0), (0, 1, 0, 0), (1, 1, 0, os.RWF_APPEND), (0, 2, 0, 0)]  # Buffer index, size and offset in MiB, and RWF_ flags.
    counts = []
    for index, size, offset, flags in requests:
        if not flags or not get_option("SKIP_APPEND", 0):
            address = get_address(buffer) + index * BLOCK_SIZE
            counts.append(ring.run_request(OP_WRITE, descriptor, address, size * BLOCK_SIZE, offset * BLOCK_SIZE, operation_flags=flags) / BLOCK_SIZE)
    return counts


compare_with_local_disk(write_blocks)
