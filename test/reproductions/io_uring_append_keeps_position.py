#!/usr/bin/python3
# reproduction: bug=records-1 set=long expected=pass
"""An io_uring append at offset -1 leaves the file position at its start, so the next write overwrites it.

The queue still has a completed append of the same size with an explicit offset. CONTROL=1 gives that one another size.
"""
import os
import struct
import sys
import traceback

from harness import Cluster, get_option, write_file
from io_uring_ring import FILE_POSITION, OP_WRITE, Ring, get_address

ENTRY_SIZE, TRANSFER_FLAGS_OFFSET = 64, 28


def append_record(ring, descriptor, record, offset):
    buffer, index = bytearray(record), ring.tail % ring.entry_count
    ring.queue_request(OP_WRITE, descriptor, get_address(buffer), len(buffer), offset)
    struct.pack_into("I", ring.entries, ENTRY_SIZE * index + TRANSFER_FLAGS_OFFSET, os.RWF_APPEND)
    return ring.wait_for_results()[0]


def run_case(path, open_flags):
    write_file(path)
    ring, descriptor = Ring(), os.open(path, os.O_RDWR | open_flags)
    counts = [append_record(ring, descriptor, b"AAA" if get_option("CONTROL", 0) else b"AAAA", 0)]
    counts.append(append_record(ring, descriptor, b"BBBB", FILE_POSITION))
    position = os.lseek(descriptor, 0, os.SEEK_CUR)
    os.write(descriptor, b"CCCC")
    content = os.pread(descriptor, 100, 0)
    os.close(descriptor)
    return counts, position, content


def main():
    with Cluster(1) as cluster:
        expected, actual = (
            [run_case(f"{directory}/file{flags}", flags) for flags in (0, os.O_APPEND)]
            for directory in (cluster.local_directory, cluster.get_path(0))
        )
    print(f"local={expected} nelfs={actual}")
    return int(actual != expected)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
