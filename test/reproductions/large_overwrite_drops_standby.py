#!/usr/bin/env python3
# reproduction: bug=volumes-4 set=long expected=pass
"""One write that replaces 512 MiB drops a healthy standby whose disk, like the primary's, writes 100 MB/s.

The volume then has one copy. Another mount's small writes wait for 3 s meanwhile.
CONTROL=1 appends the same data instead.
"""
import os
import threading
import time
from unittest import mock

from deployment import IS_CONTROL, log, run_script, write_file
from faulty_disk import FaultyDisk

WRITE_SIZE, BYTES_PER_SECOND = 512 << 20, 100_000_000


class SlowDisk(FaultyDisk):
    def serve_requests(self, image, device):
        write_at, busy_until = os.pwrite, 0

        def write_slowly(descriptor, data, offset):
            nonlocal busy_until
            busy_until = max(busy_until, time.monotonic() - 0.01) + len(data) / BYTES_PER_SECOND
            time.sleep(max(0, busy_until - time.monotonic()))
            return write_at(descriptor, data, offset)

        with mock.patch("os.pwrite", write_slowly):
            super().serve_requests(image, device)


def main(deployment):
    _, primary, standby = deployment.add_servers(3)
    for server in (primary, standby):
        server.stop()
        SlowDisk(server)
        server.start()
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    writer_path, other_path = (deployment.add_workstation().mountpoint + "/data" for _ in range(2))
    descriptor = os.open(writer_path + "/cache", os.O_CREAT | os.O_RDWR)
    for _ in range(WRITE_SIZE >> 24):
        os.write(descriptor, b"a" * (1 << 24))
    os.fsync(descriptor)
    deployment.run_admin("volume", "wait-sync")
    log_size, latencies, has_ended = len(primary.read_log()), [], threading.Event()

    def write_small_file():
        while not has_ended.wait(0.05):
            start = time.monotonic()
            write_file(other_path + "/small", b"data")
            latencies.append(time.monotonic() - start)

    thread = threading.Thread(target=write_small_file)
    thread.start()
    log("the large write starts")
    count = os.pwrite(descriptor, b"b" * WRITE_SIZE, WRITE_SIZE if IS_CONTROL else 0)
    log("the large write has returned", count)
    has_ended.set()
    thread.join()
    causes = [line.split("cause=")[1] for line in primary.read_log()[log_size:].splitlines() if "going on without the standby" in line]
    return bool(causes), f"standby_drop_causes={causes} max_small_write_seconds={max(latencies):.1f}"


run_script(main)
