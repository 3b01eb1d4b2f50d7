#!/usr/bin/env python3
# reproduction: bug=transfers-1 set=release expected=pass
"""transfers-1, U2, B6: `nelfs upgrade` from the release misplaces an io_uring read that overlaps completed reads in its queue.

Each reader reads from each of the first 6 MiB of the file to its end, in a loop. Each byte is the index of its MiB.
CONTROL=1 makes no upgrade. With FROM_RELEASE=0 the mounts start with NELFS_BINARY.
"""
import mmap
import os
import upgrade_from_release
from deployment import IS_CONTROL, wait_until, write_file
from io_uring_ring import OP_READ, Ring, get_address

BLOCK_SIZE, READER_COUNT, ROUND_COUNT = 1 << 20, 4, 3
DATA = b"".join(bytes([index]) * BLOCK_SIZE for index in range(8))


def read_and_compare(worker, volume_path):
    ring, buffer, descriptor = Ring(), mmap.mmap(-1, len(DATA)), os.open(volume_path + "/file", os.O_RDONLY)
    worker.state["failures"] = []
    for _ in worker.iterate(0):
        for offset in range(0, 6 * BLOCK_SIZE, BLOCK_SIZE):
            count = ring.run_request(OP_READ, descriptor, get_address(buffer), len(DATA) - offset, offset)
            if buffer[:count] != DATA[offset:]:
                worker.state["failures"].append(f"offset={offset} count={count} blocks={''.join(map(str, buffer[:count:BLOCK_SIZE]))}")


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    for _ in range(ROUND_COUNT):
        cluster.binary = cluster.old_binary if os.environ.get("FROM_RELEASE") != "0" else cluster.new_binary
        workstation = cluster.add_workstation()
        cluster.binary = cluster.new_binary
        write_file(workstation.mountpoint + "/plain/file", DATA)
        readers = [cluster.start_worker(read_and_compare, workstation, "plain") for _ in range(READER_COUNT)]
        wait_until(lambda: all(reader.get_count() for reader in readers), "each reader has made a read")
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
        cluster.run_load("after the upgrade")
        cluster.stop_workers()
        del cluster.workers[:]
        if failures := [failure for reader in readers for failure in reader.result["failures"]]:
            break
    return bool(failures), f"wrong results of reads of the blocks 01234567: {failures}"


upgrade_from_release.run_reproduction(main)
