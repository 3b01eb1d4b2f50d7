#!/usr/bin/python3
# reproduction: bug=callers-4 set=long expected=pass
"""An io_uring read into private memory also overwrites the shared mapping of an earlier, completed read.

The program chooses its entries through the index array, as fio does. CONTROL=1 uses them in turn.
"""
import mmap
import os
import sys
import traceback

from harness import Cluster, get_option, write_file
from io_uring_ring import OP_READ, Ring, get_address

IS_CONTROL = get_option("CONTROL", 0) == 1


def edit_copy(directory):
    """Copy a template into a mapped file, edit and sync that, and read the template again into private memory."""
    write_file(directory + "template", b"template".ljust(4096))
    write_file(directory + "output", bytes(4096))
    source, target = os.open(directory + "template", os.O_RDONLY), os.open(directory + "output", os.O_RDWR)
    ring, mapping, private_buffer = Ring(8), mmap.mmap(target, 4096), bytearray(4096)
    counts = {ring.run_request(OP_READ, source, get_address(mapping), 4096, 0, index=0)}
    mapping[:8] = b"edited!!"
    mapping.flush()
    for _ in range(20):
        counts.add(ring.run_request(OP_READ, source, get_address(private_buffer), 4096, 0, index=None if IS_CONTROL else 1))
    mapping.close()
    os.fsync(target)
    return sorted(counts), os.pread(target, 8, 0).decode()


def main():
    with Cluster(1) as cluster:
        expected, actual = (
            cluster.wait_for_result(cluster.start_child(edit_copy, directory))
            for directory in (cluster.local_directory + "/", cluster.get_path(0))
        )
    if None in (expected, actual):
        raise RuntimeError("a child process returned no result")
    print(f"local={expected} nelfs={actual}")
    return int(actual != expected)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
