#!/usr/bin/python3
# reproduction: bug=paths-4 set=long expected=local=.2097152, 1048576. nelfs=.2097152, 0.
"""An io_uring append above 1 MiB from a registered buffer takes its later parts from the pages that are now at that address.

The program has discarded its mapping's pages, and the ring still has the registered ones. The first MiB is zeros in both.
The results are the append's count and the file's number of nonzero bytes.
"""
import ctypes
import mmap
import os
import struct

from harness import compare_with_local_disk
from io_uring_ring import Ring, get_address, libc

MEBIBYTE, OP_WRITE_FIXED, SYS_REGISTER, REGISTER_BUFFERS = 1 << 20, 5, 427, 0


def append_from_registered_buffer(directory, other_directory):
    ring, buffer = Ring(), mmap.mmap(-1, 2 * MEBIBYTE, flags=mmap.MAP_PRIVATE)
    buffer[:] = bytes(MEBIBYTE) + b"x" * MEBIBYTE
    if libc.syscall(SYS_REGISTER, ring.descriptor, REGISTER_BUFFERS, struct.pack("PN", get_address(buffer), len(buffer)), 1):
        raise OSError(ctypes.get_errno(), "io_uring_register")
    buffer.madvise(mmap.MADV_DONTNEED)
    descriptor = os.open(directory + "file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    count = ring.run_request(OP_WRITE_FIXED, descriptor, get_address(buffer), len(buffer), 0)
    os.close(descriptor)
    with open(other_directory + "file", "rb") as source:
        return count, source.read().count(b"x")


compare_with_local_disk(append_from_registered_buffer)
