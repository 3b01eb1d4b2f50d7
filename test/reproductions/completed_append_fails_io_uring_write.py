#!/usr/bin/python3
# reproduction: bug=transfers-8 set=quick expected=pass
"""transfers-8, B6: an io_uring write gives EOPNOTSUPP while the queue has a completed RWF_APPEND entry of the same size.

The program appends a record of 100 bytes, waits for the result, and then overwrites that record. CONTROL=1 uses a local directory.
"""
import os

from harness import compare_with_local_disk, get_option
from io_uring_ring import OP_WRITE, Ring, get_address

APPEND_SIZE, WRITE_SIZE = get_option("APPEND_SIZE", 100), 100


def append_and_overwrite(directory, _):
    ring, descriptor = Ring(), os.open(directory + "file", os.O_WRONLY | os.O_CREAT)
    first, second = bytearray(b"1" * APPEND_SIZE), bytearray(b"2" * WRITE_SIZE)
    return [
        ring.run_request(OP_WRITE, descriptor, get_address(first), APPEND_SIZE, 0, operation_flags=os.RWF_APPEND),
        ring.run_request(OP_WRITE, descriptor, get_address(second), WRITE_SIZE, 0),
    ]


compare_with_local_disk(append_and_overwrite)
