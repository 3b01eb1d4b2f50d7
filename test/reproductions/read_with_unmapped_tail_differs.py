#!/usr/bin/python3
# reproduction: bug=paths-3 set=long expected=local=.0, 4096, 4096. nelfs=..EFAULT., 4096, 0.
"""Reads into a buffer whose second page is inaccessible.

The results are those of a read at the end of the file, and the count and position of an io_uring read at offset -1.
"""
import ctypes
import mmap
import os

from harness import compare_with_local_disk, format_error, write_file
from io_uring_ring import FILE_POSITION, OP_READ, Ring, get_address, libc

PAGE_SIZE, ENTRY_ASYNC, PROT_NONE = mmap.PAGESIZE, 16, 0


def read_into_partial_buffer(directory, _):
    buffer = mmap.mmap(-1, 2 * PAGE_SIZE, flags=mmap.MAP_PRIVATE)
    address = get_address(buffer)
    if libc.mprotect(ctypes.c_void_p(address + PAGE_SIZE), PAGE_SIZE, PROT_NONE):
        raise OSError(ctypes.get_errno(), "mprotect")
    write_file(directory + "file", bytes(2 * PAGE_SIZE))
    descriptor = os.open(directory + "file", os.O_RDONLY)
    end_result = libc.pread(descriptor, ctypes.c_void_p(address), len(buffer), ctypes.c_long(2 * PAGE_SIZE))
    if end_result < 0:
        end_result = format_error(OSError(ctypes.get_errno(), "pread"))
    count = Ring().run_request(OP_READ, descriptor, address, len(buffer), FILE_POSITION, flags=ENTRY_ASYNC)
    return end_result, count, os.lseek(descriptor, 0, os.SEEK_CUR)


compare_with_local_disk(read_into_partial_buffer)
