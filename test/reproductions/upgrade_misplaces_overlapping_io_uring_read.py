#!/usr/bin/env python3
# reproduction: bug=rings-5 set=release expected=pass
"""rings-5, U2, B6: `nelfs upgrade` from the release gives an io_uring read the full count with wrong data, if it overlaps completed reads.

Each reader reads 4 MiB at the offsets 0 to 3 MiB in turn, one request at a time, and never reaches the end of the file. Each byte is
the index of its MiB. CONTROL=1 makes no upgrade. With STEP_MIB=4 the reads do not overlap.
"""
import mmap
import os
import upgrade_from_release
from deployment import IS_CONTROL, wait_until, write_file
from io_uring_ring import OP_READ, Ring, get_address

BLOCK_SIZE, BLOCK_COUNT, READER_COUNT, UPGRADE_COUNT = 1 << 20, 4, 8, 3
STEP = int(os.environ.get("STEP_MIB", 1))


def read_repeatedly(worker, volume_path):
    ring, buffer, descriptor = Ring(), mmap.mmap(-1, BLOCK_COUNT * BLOCK_SIZE), os.open(volume_path + "/file", os.O_RDONLY)
    worker.state["failures"] = []
    for index in worker.iterate(0):
        start = index % 4 * STEP
        count = ring.run_request(OP_READ, descriptor, get_address(buffer), len(buffer), start * BLOCK_SIZE)
        if (count, blocks := list(buffer[::BLOCK_SIZE])) != (len(buffer), list(range(start, start + BLOCK_COUNT))):
            worker.state["failures"].append(f"count={count} blocks={blocks}")


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    write_file(cluster.add_workstation().mountpoint + "/plain/file", b"".join(bytes([index]) * BLOCK_SIZE for index in range(20)))
    failures = []
    for _ in range(UPGRADE_COUNT):
        cluster.binary = cluster.old_binary
        workstation = cluster.add_workstation()
        cluster.binary = cluster.new_binary
        readers = [cluster.start_worker(read_repeatedly, workstation, "plain") for _ in range(READER_COUNT)]
        wait_until(lambda: all(reader.get_count() >= 4 for reader in readers), "each reader has used every offset")
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
        cluster.stop_workers()
        failures += [failure for reader in readers for failure in reader.result["failures"]]
    return bool(failures), f"{len(failures)} wrong reads by {READER_COUNT * UPGRADE_COUNT} readers: {failures[:4]}"


upgrade_from_release.run_reproduction(main)
