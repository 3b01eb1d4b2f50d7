#!/usr/bin/env python3
# reproduction: bug=transfers-3 set=release expected=pass
"""transfers-3, B9, D2, E11: after `nelfs upgrade` from the release, an io_uring append above 1 MiB overwrites another client's appends.

The descriptors are open, and idle, during the upgrade. Each then makes one append of 4 MiB, while another client appends single bytes.
Every second append has only zeros, so its requests are equal, and it is sent in parts.
CONTROL=1 makes no upgrade. With FROM_RELEASE=0 the mount starts with NELFS_BINARY.
"""
import mmap
import os
import upgrade_from_release
from deployment import IS_CONTROL, read_file, wait_until
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE = 1 << 20
DATA = b"".join(bytes([index]) * BLOCK_SIZE for index in range(4))
MODES = [("RWF_APPEND", 0, os.RWF_APPEND)] * 8 + [("O_APPEND", os.O_APPEND, 0)] * 2


def append_once(worker, volume_path, name, has_only_zeros, open_flags, write_flags):
    descriptor, buffer = os.open(f"{volume_path}/{name}", os.O_WRONLY | os.O_CREAT | open_flags), mmap.mmap(-1, len(DATA))
    buffer[:] = bytes(len(DATA)) if has_only_zeros else DATA
    for _ in worker.iterate(0.01):
        pass
    worker.state["written"] = Ring().run_request(OP_WRITE, descriptor, get_address(buffer), len(DATA), 0, operation_flags=write_flags)
    os.close(descriptor)


def append_bytes(worker, volume_path, name):
    descriptor = os.open(f"{volume_path}/{name}", os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    for _ in worker.iterate(0):
        upgrade_from_release.check_equal(os.write(descriptor, b"x"), 1, "count of write")
    os.close(descriptor)


def stop_worker(worker):
    worker.shared[8] = 1
    upgrade_from_release.check_equal(
        wait_until(worker.poll_result, f"{worker.name} has stopped").get("error"), None, f"error of {worker.name}"
    )


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    other = cluster.add_workstation()
    cluster.binary = cluster.old_binary if os.environ.get("FROM_RELEASE") != "0" else cluster.new_binary
    workstation = cluster.add_workstation()
    cluster.binary = cluster.new_binary
    writers = [
        cluster.start_worker(append_once, workstation, "plain", f"log{index}", index % 2, *mode[1:]) for index, mode in enumerate(MODES)
    ]
    wait_until(lambda: all(writer.get_count() for writer in writers), "each file is open")
    if not IS_CONTROL:
        cluster.upgrade_mount(workstation)
    failures = []
    for index, writer in enumerate(writers):
        appender = cluster.start_worker(append_bytes, other, "plain", f"log{index}")
        wait_until(appender.get_count, "the other client has appended")
        stop_worker(writer)
        stop_worker(appender)
        lost_count = appender.get_count() - read_file(f"{other.mountpoint}/plain/log{index}").count(b"x")
        if lost_count or writer.result["written"] != len(DATA):
            failures.append(f"{MODES[index][0]} count={writer.result['written']} lost_appends={lost_count}")
    return bool(failures), f"of {len(writers)} appends of {len(DATA)} bytes, these were wrong: {failures}"


upgrade_from_release.run_reproduction(main)
