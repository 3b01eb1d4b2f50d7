#!/usr/bin/python3
# reproduction: bug=rings-2 set=long expected=pass
"""rings-2, B6: an io_uring read or write with an explicit offset is short, if a later part resembles a request at the file position.

A request at offset -1 has completed, as has one of 1 MiB at offset 0. A later MiB of the next one at offset 0 starts where the first did.
Each MiB consists of one repeated character.
There is one request at a time, and no fault. CONTROL=1 uses a local directory. With USE_POSITION=0, the first request has an explicit offset.
"""
import mmap
import os

from harness import compare_with_local_disk, get_option, write_file
from io_uring_ring import FILE_POSITION, OP_READ, OP_WRITE, Ring, get_address

BLOCK_SIZE = 1 << 20


def create_buffer(characters):
    buffer = mmap.mmap(-1, len(characters) * BLOCK_SIZE)
    buffer[:] = b"".join(character.encode() * BLOCK_SIZE for character in characters)
    return buffer


def run_transfers(directory, other_directory):
    """Return the last count and the file position in MiB, the blocks of the last buffer, and those of the file."""
    results = {}
    for name, opcode, requests in (("read", OP_READ, [".", "....."]), ("write", OP_WRITE, ["a", "a-cd"])):
        write_file(directory + name, create_buffer("01234567"))
        ring, descriptor = Ring(), os.open(directory + name, os.O_RDWR)
        first, *buffers = map(create_buffer, ["-", *requests])
        os.lseek(descriptor, BLOCK_SIZE, os.SEEK_SET)
        ring.run_request(opcode, descriptor, get_address(first), BLOCK_SIZE, FILE_POSITION if get_option("USE_POSITION", 1) else BLOCK_SIZE)
        for buffer in buffers:
            count = ring.run_request(opcode, descriptor, get_address(buffer), len(buffer), 0)
        position = os.lseek(descriptor, 0, os.SEEK_CUR)
        os.fsync(descriptor)
        os.close(descriptor)
        with open(other_directory + name, "rb") as source:
            results[name] = [count / BLOCK_SIZE, position / BLOCK_SIZE, buffer[::BLOCK_SIZE].decode(), source.read()[::BLOCK_SIZE].decode()]
    return results


compare_with_local_disk(run_transfers)
