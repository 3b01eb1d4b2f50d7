#!/usr/bin/python3
# reproduction: bug=transfers-5 set=long expected=pass
"""transfers-5, B6: an IOSQE_ASYNC read above 1 MiB is short, if completed entries match both its first and its second part.

The entry for its first part has a smaller size. CONTROL=1 uses a local directory.
"""
import mmap
import os

from harness import compare_with_local_disk, write_file
from io_uring_ring import OP_READ, Ring, get_address

BLOCK_SIZE, ENTRY_ASYNC = 1 << 20, 16
RANGES = [(1, 2), (0, 1), (0, 2)]  # the offset and size of each read, in MiB


def read_ranges(directory, _):
    """Return the count of each read."""
    write_file(directory + "file", bytes(3 * BLOCK_SIZE))
    ring, buffer, descriptor = Ring(), mmap.mmap(-1, 2 * BLOCK_SIZE), os.open(directory + "file", os.O_RDONLY)
    return [ring.run_request(OP_READ, descriptor, get_address(buffer), size * BLOCK_SIZE, offset * BLOCK_SIZE, ENTRY_ASYNC) for offset, size in RANGES]


compare_with_local_disk(read_ranges)
