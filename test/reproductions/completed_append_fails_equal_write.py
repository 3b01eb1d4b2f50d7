#!/usr/bin/python3
# reproduction: bug=transfers-8 set=long expected=pass
"""transfers-8, B6: an io_uring write at the end of a file gives EOPNOTSUPP while a completed RWF_APPEND entry has the same buffer.

CONTROL=1 uses a local directory.
"""
import os

from harness import compare_with_local_disk
from io_uring_ring import OP_WRITE, Ring, get_address


def append_and_extend(directory, _):
    ring, descriptor, data = Ring(), os.open(directory + "file", os.O_WRONLY | os.O_CREAT), bytearray(100)
    return [
        ring.run_request(OP_WRITE, descriptor, get_address(data), len(data), offset, operation_flags=flags)
        for offset, flags in ((0, os.RWF_APPEND), (len(data), 0))
    ]


compare_with_local_disk(append_and_extend)
