#!/usr/bin/python3
# reproduction: bug=rings-3 set=long expected=pass
"""rings-3, B6: an io_uring read above 1 MiB with IOSQE_ASYNC is short in the middle of a file, if it overlaps completed reads.

This is what remains of transfers-5: the read is a readv, or the queue has a shorter read at the same offset. There is one request
at a time, and no fault. CONTROL=1 uses a local directory. With NEW_RING=1 each request has its own queue.
"""
import mmap
import os
import struct

from harness import compare_with_local_disk, get_option, write_file
from io_uring_ring import OP_READ, Ring, get_address

BLOCK_SIZE, OP_READV, ENTRY_ASYNC = 1 << 20, 1, 16
READS = {OP_READ: [(0, 1), (1, 1), (0, 3)], OP_READV: [(1, 1), (0, 3)]}  # Offsets and sizes in MiB.


def read_ranges(directory, _):
    """Return the counts in MiB, for read and for readv."""
    results, buffer = [], mmap.mmap(-1, 3 * BLOCK_SIZE)
    write_file(directory + "file", bytes(4 * BLOCK_SIZE))
    for opcode, reads in READS.items():
        ring, descriptor, counts = Ring(), os.open(directory + "file", os.O_RDONLY), []
        os.lseek(descriptor, 0, os.SEEK_END)
        vectors = [bytearray(struct.pack("2Q", get_address(buffer), size * BLOCK_SIZE)) for _, size in reads]
        for (offset, size), vector in zip(reads, vectors):
            address, length = (get_address(vector), 1) if opcode == OP_READV else (get_address(buffer), size * BLOCK_SIZE)
            if get_option("NEW_RING", 0):
                ring.header.close()
                ring.entries.close()
                os.close(ring.descriptor)
                ring = Ring()
            counts.append(ring.run_request(opcode, descriptor, address, length, offset * BLOCK_SIZE, ENTRY_ASYNC) / BLOCK_SIZE)
        results.append(counts)
    return results


compare_with_local_disk(read_ranges)
