#!/usr/bin/env python3
# reproduction: bug=rings-4 set=long expected=pass
"""rings-4, U2, B9: `nelfs upgrade` fails an io_uring append with EOPNOTSUPP, if another client appends to the same file.

It takes about 100 upgrades, so a run can pass. Each writer has an O_APPEND descriptor and one request at a time.
The mount runs NELFS_BINARY throughout. CONTROL=1 makes no upgrade.
"""
import collections
import os
import time
import upgrade_from_release
from deployment import IS_CONTROL
from io_uring_ring import OP_WRITE, Ring, get_address

RECORD_SIZE, FILE_COUNT, UPGRADE_COUNT = 100, 8, 60
OPEN_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_APPEND


def append_with_ring(worker, volume_path, name):
    ring, record, descriptor = Ring(), bytearray(b"a" * RECORD_SIZE), os.open(f"{volume_path}/{name}", OPEN_FLAGS)
    worker.state["counts"] = collections.Counter(
        ring.run_request(OP_WRITE, descriptor, get_address(record), RECORD_SIZE, 0) for _ in worker.iterate(0)
    )


def append_with_write(worker, volume_path, name):
    descriptor = os.open(f"{volume_path}/{name}", OPEN_FLAGS)
    for _ in worker.iterate(0):
        os.write(descriptor, b"b" * RECORD_SIZE)


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation, other = cluster.add_workstation(), cluster.add_workstation()
    writers = [cluster.start_worker(append_with_ring, workstation, "plain", f"log{index}") for index in range(FILE_COUNT)]
    for index in range(FILE_COUNT):
        cluster.start_worker(append_with_write, other, "plain", f"log{index}")
    for _ in range(UPGRADE_COUNT):
        time.sleep(0.1)
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
    cluster.stop_workers()
    counts = sum((collections.Counter(writer.result["counts"]) for writer in writers), collections.Counter())
    return list(counts) != [str(RECORD_SIZE)], f"results of appends of {RECORD_SIZE} bytes: {dict(counts)}"


upgrade_from_release.run_reproduction(main)
