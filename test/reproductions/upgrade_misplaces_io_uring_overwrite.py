#!/usr/bin/env python3
# reproduction: bug=transfers-2 set=release expected=pass
"""transfers-2, U2, B6, D2: `nelfs upgrade` from the release breaks an io_uring write above 1 MiB that is not at the end of its file.

With O_DIRECT it returns the full count, and its last part is at its first offset. Without, it has a short count.
Each writer overwrites its file with the same data in a loop. Each byte is the index of its MiB.
CONTROL=1 makes no upgrade. With FROM_RELEASE=0 the mounts start with NELFS_BINARY.
"""
import mmap
import os
import upgrade_from_release
from deployment import IS_CONTROL, read_file, wait_until, write_file
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE, ROUND_COUNT = 1 << 20, 3
DATA = b"".join(bytes([index]) * BLOCK_SIZE for index in range(8))


def overwrite_and_compare(worker, volume_path, flags):
    write_file(path := f"{volume_path}/{worker.name}", DATA)
    ring, buffer, descriptor = Ring(), mmap.mmap(-1, len(DATA)), os.open(path, os.O_RDWR | flags)
    buffer[:], worker.state["failures"] = DATA, []
    for _ in worker.iterate(0):
        count = ring.run_request(OP_WRITE, descriptor, get_address(buffer), len(DATA), 0)
        if count != len(DATA) or os.pread(descriptor, 4096, 0) != DATA[:4096]:
            os.fsync(descriptor)
            blocks = "".join(map(str, read_file(path)[::BLOCK_SIZE]))
            worker.state["failures"].append(f"is_direct={bool(flags)} count={count} blocks={blocks}")
    os.unlink(path)


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    for _ in range(ROUND_COUNT):
        cluster.binary = cluster.old_binary if os.environ.get("FROM_RELEASE") != "0" else cluster.new_binary
        workstation = cluster.add_workstation()
        cluster.binary = cluster.new_binary
        writers = [cluster.start_worker(overwrite_and_compare, workstation, "plain", flags) for flags in [os.O_DIRECT] * 4 + [0]]
        wait_until(lambda: all(writer.get_count() for writer in writers), "each writer has made a write")
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
        cluster.run_load("after the upgrade")
        cluster.stop_workers()
        del cluster.workers[:]
        if failures := [failure for writer in writers for failure in writer.result["failures"]]:
            break
    return bool(failures), f"wrong results of writes of the blocks 01234567: {failures}"


upgrade_from_release.run_reproduction(main)
