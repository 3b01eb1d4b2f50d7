#!/usr/bin/env python3
# reproduction: bug=volumes-6 set=long expected=pass
"""A planned restart during one large overwrite keeps the whole volume down until that write is undone, and other calls time out.

The disk transfers BYTES_PER_SECOND (100 MB/s; 0 sets no limit). CONTROL=1 appends the same data instead. It takes about two minutes.
"""
import concurrent.futures
import os
import signal
import time
from unittest import mock

from deployment import IS_CONTROL, log, run_script, try_call, wait_until, write_file
from faulty_disk import FaultyDisk

WRITE_SIZE, BYTES_PER_SECOND = int(os.environ.get("WRITE_MIB", 900)) << 20, int(os.environ.get("BYTES_PER_SECOND", 100_000_000))


class SlowDisk(FaultyDisk):
    busy_until = 0

    def is_failing(self, offset, size):
        self.wait_for_transfer(size)
        return False

    def wait_for_transfer(self, size):
        self.busy_until = max(self.busy_until, time.monotonic() - 0.01) + size / BYTES_PER_SECOND
        time.sleep(max(0, self.busy_until - time.monotonic()))

    def serve_requests(self, image, device):
        write_at = os.pwrite

        def write_slowly(descriptor, data, offset):
            self.wait_for_transfer(len(data))
            return write_at(descriptor, data, offset)

        with mock.patch("os.pwrite", write_slowly):
            super().serve_requests(image, device)


def has_new_data(path, offset):
    with open(path, "rb", buffering=0) as source:
        return os.pread(source.fileno(), 1, offset) == b"b"


def main(deployment):
    deployment.image_size = 5 << 30
    (server,) = deployment.add_servers(1)
    server.stop()
    location = server.get_location("data", creates=True)
    write_file(server.disk + "/data/cache", b"a" * WRITE_SIZE)
    if BYTES_PER_SECOND:
        SlowDisk(server)
    server.start()
    deployment.run_admin("volume", "add", "data", location)
    writer_path, other_path = (deployment.add_workstation().mountpoint + "/data" for _ in range(2))
    write_file(other_path + "/small")
    offset = WRITE_SIZE if IS_CONTROL else 0
    if (pid := os.fork()) == 0:
        log("pwrite:", try_call(os.pwrite, os.open(writer_path + "/cache", os.O_RDWR), b"b" * WRITE_SIZE, offset))
        os._exit(0)
    wait_until(
        lambda: has_new_data(server.disk + "/data/cache", offset + WRITE_SIZE * 9 // 10), "90% are written", timeout=150, interval=0.01
    )
    start = time.monotonic()
    server.process.send_signal(signal.Signals[os.environ.get("STOP_SIGNAL", "SIGTERM")])
    with concurrent.futures.ThreadPoolExecutor() as executor:
        time.sleep(0.5)
        future = executor.submit(try_call, lambda: os.stat(other_path + "/small").st_size)
        server.process.wait(200)
        log(f"the server has stopped after {time.monotonic() - start:.0f} s")
        server.start(timeout=150)  # After a kill it undoes the write first. The stat decides the result.
        result = future.result()
    wait_until(lambda: os.stat(other_path + "/small"), "the volume answers", timeout=120)
    os.kill(pid, signal.SIGKILL)
    return result != 0, f"stat_of_other_file={result} outage_seconds={time.monotonic() - start:.0f}"


run_script(main)
