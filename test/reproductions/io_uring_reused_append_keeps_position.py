#!/usr/bin/python3
# reproduction: bug=13-1 set=long expected=pass
"""An io_uring append at offset -1 whose entry has been reused leaves the position at its start, so the next write overwrites it."""
import os

from deployment import read_file
from harness import compare_with_local_disk
from io_uring_ring import FILE_POSITION, OP_NOP, OP_WRITE, Ring, get_address


def append_with_reused_entry(first, second):
    descriptor = os.open(first + "file", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"AAA")
    os.lseek(descriptor, 1, os.SEEK_SET)
    ring, data = Ring(), bytearray(b"BBB")
    index = ring.submit_blocked_request(OP_WRITE, descriptor, get_address(data), len(data), FILE_POSITION, operation_flags=os.RWF_APPEND)
    ring.queue_request(OP_NOP, -1, 0, 0, 0, index=index)
    ring.unblock_and_wait()
    os.write(descriptor, b"CCC")
    return read_file(second + "file").decode()


compare_with_local_disk(append_with_reused_entry)
