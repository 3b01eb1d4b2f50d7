#!/usr/bin/python3
# reproduction: bug=transfers-5 set=quick expected=pass
"""transfers-5, B6: an io_uring read above 1 MiB that overlaps an earlier, completed read is short, or has wrong data.

One ring makes one read at a time from a file that does not change. Each byte is the index of its MiB.
No fault, upgrade or other client is needed. CONTROL=1 uses a local directory.
"""
import mmap
import os

from harness import compare_with_local_disk, write_file
from io_uring_ring import OP_READ, Ring, get_address

BLOCK_SIZE, ENTRY_ASYNC = 1 << 20, 16
FILE_SIZE = 5 * BLOCK_SIZE + 12345
# The entry's flags, and the offset and size of each read in MiB.
CASES = {"default": (0, [(2, 1), (1, 4)]), "IOSQE_ASYNC": (ENTRY_ASYNC, [(4, 4), (3, 4), (4, 4), (3, 4), (4, 4)])}


def read_ranges(directory, _):
    """Return the blocks that each read has returned."""
    write_file(directory + "file", b"".join(bytes([index]) * BLOCK_SIZE for index in range(6))[:FILE_SIZE])
    results = {}
    for name, (flags, ranges) in CASES.items():
        ring, buffer, descriptor = Ring(), mmap.mmap(-1, 4 * BLOCK_SIZE), os.open(directory + "file", os.O_RDONLY)
        for offset, size in ranges:
            count = ring.run_request(OP_READ, descriptor, get_address(buffer), size * BLOCK_SIZE, offset * BLOCK_SIZE, flags)
            results.setdefault(name, []).append(count if count < 0 else "".join(map(str, buffer[:count:BLOCK_SIZE])))
    return results


compare_with_local_disk(read_ranges)
