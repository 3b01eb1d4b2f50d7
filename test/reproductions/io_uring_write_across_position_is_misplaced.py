#!/usr/bin/python3
# reproduction: bug=transfers-7 set=quick expected=pass
"""transfers-7, B6, D2: an io_uring write above 1 MiB with an explicit offset is misplaced or short, if it crosses the file position.

The program writes 2 MiB with write, and then 4 MiB at offset 0 with io_uring. Each byte is 1 plus the index of its MiB.
No fault, upgrade or other client is needed. CONTROL=1 uses a local directory. With REWIND=1 the position is zero.
"""
import mmap
import os

from harness import compare_with_local_disk, get_option
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE = 1 << 20
DATA = b"".join(bytes([index + 1]) * BLOCK_SIZE for index in range(4))


def overwrite_file(directory, other_directory):
    """Return the count of each write, and the blocks that the other client then reads."""
    results, buffer = {}, mmap.mmap(-1, len(DATA))
    buffer[:] = DATA
    for name, flags in (("O_DIRECT", os.O_DIRECT), ("default", 0)):
        descriptor = os.open(directory + name, os.O_WRONLY | os.O_CREAT | flags)
        os.write(descriptor, mmap.mmap(-1, 2 * BLOCK_SIZE))
        if get_option("REWIND", 0):
            os.lseek(descriptor, 0, os.SEEK_SET)
        count = Ring().run_request(OP_WRITE, descriptor, get_address(buffer), len(DATA), 0)
        os.fsync(descriptor)
        os.close(descriptor)
        with open(other_directory + name, "rb") as source:
            results[name] = [count, "".join(map(str, source.read()[::BLOCK_SIZE]))]
    return results


compare_with_local_disk(overwrite_file)
