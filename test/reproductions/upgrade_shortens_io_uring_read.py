#!/usr/bin/env python3
# reproduction: bug=handoffs-2 set=release expected=pass
"""handoffs-2, U2, B6: `nelfs upgrade` ends an io_uring read above 1 MiB with a short count, in the middle of the file.

CONTROL=1 makes no upgrade. The first upgrade is from the release's mount, unless FROM_RELEASE=0.
"""
import collections
import mmap
import os
import time
import upgrade_from_release
from deployment import IS_CONTROL, write_file
from io_uring_ring import OP_READ, Ring, get_address

READ_SIZE, READER_COUNT, UPGRADE_COUNT = 16 << 20, 3, 10


def read_repeatedly(worker, volume_path):
    ring, buffer, descriptor = Ring(), mmap.mmap(-1, READ_SIZE), os.open(volume_path + "/file", os.O_RDONLY)
    worker.state["counts"] = [ring.run_request(OP_READ, descriptor, get_address(buffer), READ_SIZE, 4096) for _ in worker.iterate(0)]


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    cluster.binary = cluster.old_binary if os.environ.get("FROM_RELEASE") != "0" else cluster.new_binary
    workstation = cluster.add_workstation()
    cluster.binary = cluster.new_binary
    write_file(workstation.mountpoint + "/plain/file", b"x" * 2 * READ_SIZE)
    readers = [cluster.start_worker(read_repeatedly, workstation, "plain") for _ in range(READER_COUNT)]
    for _ in range(UPGRADE_COUNT):
        time.sleep(0.5)
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
    cluster.stop_workers()
    counts = collections.Counter(count for reader in readers for count in reader.result["counts"])
    return list(counts) != [READ_SIZE], f"results of reads of {READ_SIZE} bytes: {dict(counts)}"


upgrade_from_release.run_reproduction(main)
