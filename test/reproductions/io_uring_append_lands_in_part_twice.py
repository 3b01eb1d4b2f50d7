#!/usr/bin/python3
# reproduction: bug=queues-1 set=long expected=pass
"""queues-1, B2, B9, E10, D2: an io_uring append of 2 MiB adds 3 MiB to the file, and the next write is acknowledged but dropped.

One queue writes zeros to files of 2 MiB and 1 MiB. It then appends 2 MiB of zeros to the second with RWF_APPEND, and writes a
record at offset 3 MiB, where that file should end. There is one request at a time, one client, and no fault.
CONTROL=1 uses a local directory. With SKIP_FIRST_FILE=1 the first file is not written.
"""
import mmap
import os

from harness import compare_with_local_disk, get_option
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE = 1 << 20


def write_files(directory, other_directory):
    """Return the counts of the append and the record's write, the size in MiB between them, and the bytes at the record's offset."""
    ring, zeros, record = Ring(), mmap.mmap(-1, 2 * BLOCK_SIZE), bytearray(b"record")
    if not get_option("SKIP_FIRST_FILE", 0):
        descriptor = os.open(directory + "first", os.O_WRONLY | os.O_CREAT)
        assert ring.run_request(OP_WRITE, descriptor, get_address(zeros), 2 * BLOCK_SIZE, 0) == 2 * BLOCK_SIZE
        os.close(descriptor)
    descriptor = os.open(directory + "second", os.O_WRONLY | os.O_CREAT)
    assert ring.run_request(OP_WRITE, descriptor, get_address(zeros), BLOCK_SIZE, 0) == BLOCK_SIZE
    append_count = ring.run_request(OP_WRITE, descriptor, get_address(zeros), 2 * BLOCK_SIZE, 0, operation_flags=os.RWF_APPEND)
    size = os.stat(other_directory + "second").st_size
    record_count = ring.run_request(OP_WRITE, descriptor, get_address(record), len(record), 3 * BLOCK_SIZE)
    os.fsync(descriptor)
    os.close(descriptor)
    with open(other_directory + "second", "rb") as source:
        stored = os.pread(source.fileno(), len(record), 3 * BLOCK_SIZE)
    return {"append_mib": append_count / BLOCK_SIZE, "size_mib": size / BLOCK_SIZE, "record_count": record_count, "record": stored.decode()}


compare_with_local_disk(write_files)
