#!/usr/bin/python3
# reproduction: bug=journal-1 set=long expected=pass
"""An io_uring write at offset 3 is appended, because its queue entry has been reused for an append of the same data."""
import os

from deployment import read_file
from harness import compare_with_local_disk
from io_uring_ring import OP_WRITE, Ring, get_address


def write_with_reused_entry(first, second):
    descriptor = os.open(first + "file", os.O_CREAT | os.O_RDWR)
    os.write(descriptor, b"000")
    os.pwrite(os.open(second + "file", os.O_WRONLY), b"111222", 3)
    ring, data = Ring(), bytearray(b"xxx")
    index = ring.submit_blocked_request(OP_WRITE, descriptor, get_address(data), len(data), 3)
    read_only_descriptor = os.open(first + "file", os.O_RDONLY)  # so that the append itself changes nothing
    ring.queue_request(OP_WRITE, read_only_descriptor, get_address(data), len(data), 0, index=index, operation_flags=os.RWF_APPEND)
    ring.unblock_and_wait()
    return read_file(second + "file").decode()


compare_with_local_disk(write_with_reused_entry)
