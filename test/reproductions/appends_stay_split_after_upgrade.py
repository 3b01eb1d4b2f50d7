#!/usr/bin/env python3
# reproduction: bug=transfers-10 set=release expected=pass
"""transfers-10, E10, U2: if an io_uring append spans `nelfs upgrade` from the release, all later appends are sent in parts too.

Each writer appends 4 MiB in a loop. From its third append after the upgrade on, another client samples the file's size.
CONTROL=1 makes no upgrade. With FROM_RELEASE=0 the mount starts with NELFS_BINARY.
"""
import mmap
import os
import time
import upgrade_from_release
from deployment import IS_CONTROL, wait_until
from io_uring_ring import OP_WRITE, Ring, get_address

WRITE_SIZE, WRITER_COUNT, SKIPPED_COUNT, SAMPLED_COUNT = 4 << 20, 2, 2, 8


def append_repeatedly(worker, volume_path):
    descriptor = os.open(f"{volume_path}/{worker.name}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    ring, buffer = Ring(), mmap.mmap(-1, WRITE_SIZE)
    if os.environ.get("HAS_ONLY_ZEROS") != "1":
        buffer[:] = worker.random.randbytes(WRITE_SIZE)
    for _ in worker.iterate(0):
        upgrade_from_release.check_equal(ring.run_request(OP_WRITE, descriptor, get_address(buffer), WRITE_SIZE, 0), WRITE_SIZE, "count")


def main(cluster):
    cluster.binary, cluster.image_size = cluster.new_binary, 3 << 30
    cluster.create_volumes({"plain": [0]}, server_count=1)
    other = cluster.add_workstation()
    cluster.binary = cluster.old_binary if os.environ.get("FROM_RELEASE") != "0" else cluster.new_binary
    workstation = cluster.add_workstation()
    cluster.binary = cluster.new_binary
    writers = [cluster.start_worker(append_repeatedly, workstation, "plain") for _ in range(WRITER_COUNT)]
    wait_until(lambda: all(writer.get_count() for writer in writers), "each writer has appended", interval=0.001)
    if not IS_CONTROL:
        cluster.upgrade_mount(workstation)
    first_indexes, partial_appends = {writer: writer.get_count() + SKIPPED_COUNT for writer in writers}, set()
    while any(writer.get_count() < index + SAMPLED_COUNT and not writer.poll_result() for writer, index in first_indexes.items()):
        for writer, first_index in first_indexes.items():
            index, remainder = divmod(os.stat(f"{other.mountpoint}/plain/{writer.name}").st_size, WRITE_SIZE)
            if remainder and first_index <= index < first_index + SAMPLED_COUNT:
                partial_appends.add((writer.name, index))
        time.sleep(0.001)
    cluster.stop_workers()
    return bool(partial_appends), f"another client saw {len(partial_appends)} of {WRITER_COUNT * SAMPLED_COUNT} later appends in part"


upgrade_from_release.run_reproduction(main)
