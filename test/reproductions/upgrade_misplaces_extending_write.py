#!/usr/bin/env python3
# reproduction: bug=transfers-4 set=release expected=pass
"""transfers-4, U2, B6, D2: `nelfs upgrade` breaks an io_uring write above 1 MiB, if another client extends the file meanwhile.

Both mounts run NELFS_BINARY. Each writer empties its file and writes 8 MiB with O_DIRECT, in a loop. Each byte is 1 plus the index
of its MiB. If the other client sees a part of that write for 40 ms, it writes one byte after those 8 MiB.
CONTROL=1 makes no upgrade, and the other client then does not wait. IS_DIRECT=0 shows the short count without O_DIRECT.
"""
import mmap
import os
import time
import upgrade_from_release
from deployment import IS_CONTROL, wait_until, write_file
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE, WRITER_COUNT, UPGRADE_COUNT = 1 << 20, 3, 20
DATA = b"".join(bytes([index + 1]) * BLOCK_SIZE for index in range(8))
STALL_SECONDS, DIRECT_FLAG = 0 if IS_CONTROL else 0.04, 0 if os.environ.get("IS_DIRECT") == "0" else os.O_DIRECT


def write_and_compare(worker, volume_path, name):
    ring, buffer, descriptor = Ring(), mmap.mmap(-1, len(DATA)), os.open(f"{volume_path}/{name}", os.O_WRONLY | DIRECT_FLAG)
    buffer[:], worker.state["failures"], source = DATA, [], os.open(f"{volume_path}/{name}", os.O_RDONLY)
    for _ in worker.iterate(0):
        os.ftruncate(descriptor, 0)
        count = ring.run_request(OP_WRITE, descriptor, get_address(buffer), len(DATA), 0)
        blocks = b"".join(os.pread(source, 1, offset) for offset in range(0, len(DATA), BLOCK_SIZE))
        if count != len(DATA) or blocks != DATA[::BLOCK_SIZE]:
            worker.state["failures"].append(f"count={count} blocks={''.join(map(str, blocks))}")
            worker.shared[9] = 1


def write_trailer(worker, volume_path, name):
    descriptor, last_size, change_time = os.open(f"{volume_path}/{name}", os.O_WRONLY), 0, 0
    for _ in worker.iterate(0.002):
        if (size := os.fstat(descriptor).st_size) != last_size:
            last_size, change_time = size, time.monotonic()
        if 0 < size < len(DATA) and time.monotonic() - change_time >= STALL_SECONDS:
            os.pwrite(descriptor, b"x", len(DATA))


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation, other, writers = cluster.add_workstation(), cluster.add_workstation(), []
    for name in (f"file{index}" for index in range(WRITER_COUNT)):
        write_file(f"{workstation.mountpoint}/plain/{name}")
        writers.append(cluster.start_worker(write_and_compare, workstation, "plain", name))
        cluster.start_worker(write_trailer, other, "plain", name)
    for upgrade_count in range(1, UPGRADE_COUNT + 1):
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
        counts = {writer: writer.get_count() for writer in writers}
        wait_until(lambda: all(writer.get_count() > count for writer, count in counts.items()), "each writer has made a write")
        if any(writer.shared[9] for writer in writers):
            break
    cluster.stop_workers()
    failures = [failure for writer in writers for failure in writer.result["failures"]]
    return bool(failures), f"wrong results of writes of the blocks 12345678, in {upgrade_count} rounds: {failures}"


upgrade_from_release.run_reproduction(main)
