#!/usr/bin/env python3
# reproduction: bug=transfers-6 set=release expected=pass
"""transfers-6, U2, B6: `nelfs upgrade` fails an io_uring read that has IOSQE_ASYNC with EAGAIN, on a blocking descriptor.

Each reader reads a small file to its end, in a loop. The mount runs NELFS_BINARY throughout. CONTROL=1 makes no upgrade.
"""
import collections
import os
import time
import upgrade_from_release
from deployment import IS_CONTROL, write_file
from io_uring_ring import OP_READ, Ring, get_address

FILE_SIZE, READER_COUNT, UPGRADE_COUNT, ENTRY_ASYNC = 100, 4, 10, 16


def read_repeatedly(worker, volume_path):
    ring, buffer, descriptor = Ring(), bytearray(4096), os.open(volume_path + "/file", os.O_RDONLY)
    counts = (ring.run_request(OP_READ, descriptor, get_address(buffer), len(buffer), 0, ENTRY_ASYNC) for _ in worker.iterate(0))
    worker.state["counts"] = collections.Counter(counts)


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation = cluster.add_workstation()
    write_file(workstation.mountpoint + "/plain/file", b"x" * FILE_SIZE)
    readers = [cluster.start_worker(read_repeatedly, workstation, "plain") for _ in range(READER_COUNT)]
    for _ in range(UPGRADE_COUNT):
        time.sleep(0.3)
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
    cluster.stop_workers()
    counts = sum((collections.Counter(reader.result["counts"]) for reader in readers), collections.Counter())
    return list(counts) != [str(FILE_SIZE)], f"results of reads of a file of {FILE_SIZE} bytes: {dict(counts)}"


upgrade_from_release.run_reproduction(main)
