#!/usr/bin/env python3
# reproduction: bug=writes-3 set=long expected=pass
"""A planned restart during one large overwrite keeps the server's other volume down until that write is undone, and its calls time out.

The disk transfers BYTES_PER_SECOND. CONTROL=1 has the small file on the writer's volume, which is served during the undo.
STANDBY=stopped has it there too, but that volume is mirrored, and its standby has been stopped. It takes about two minutes.
"""
import concurrent.futures
import os
import signal
import time
from unittest import mock

from deployment import IS_CONTROL, log, run_script, try_call, wait_until, write_file
from faulty_disk import FaultyDisk

WRITE_SIZE, BYTES_PER_SECOND = int(os.environ.get("WRITE_MIB", 112)) << 20, int(os.environ.get("BYTES_PER_SECOND", 10_000_000))
STANDBY = os.environ.get("STANDBY", "")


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
    server, *other_servers = deployment.add_servers(3 if STANDBY else 1)
    location = server.get_location("data", creates=True)
    write_file(server.disk + "/data/cache", b"a" * WRITE_SIZE)
    deployment.run_admin("volume", "add", "data", location, *(standby.get_location("data") for standby in other_servers[:1]))
    other_volume = "data" if IS_CONTROL or STANDBY else "home"
    if other_volume != "data":
        deployment.run_admin("volume", "add", other_volume, server.get_location(other_volume, creates=True))
    if STANDBY:
        deployment.run_admin("volume", "wait-sync")
    writer, reader = (deployment.add_workstation() for _ in range(2))
    small_path = f"{reader.mountpoint}/{other_volume}/small"
    if STANDBY:
        other_servers[0].stop()
    write_file(small_path)
    server.stop()
    SlowDisk(server)
    server.start()
    wait_until(lambda: os.stat(small_path) and os.stat(writer.mountpoint + "/data/cache"), "the volumes answer")
    if (pid := os.fork()) == 0:
        log("pwrite:", try_call(os.pwrite, os.open(writer.mountpoint + "/data/cache", os.O_RDWR), b"b" * WRITE_SIZE, 0))
        os._exit(0)
    wait_until(lambda: has_new_data(server.disk + "/data/cache", WRITE_SIZE * 9 // 10), "90% are written", timeout=90, interval=0.01)
    start = time.monotonic()
    server.process.send_signal(signal.SIGTERM)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        time.sleep(0.5)
        future = executor.submit(lambda: (try_call(lambda: os.stat(small_path).st_size), round(time.monotonic() - start, 1)))
        server.process.wait(90)
        log(f"the server has stopped after {time.monotonic() - start:.0f} s")
        server.start()
        result, duration = future.result()
    os.kill(pid, signal.SIGKILL)
    return result != 0, f"stat_of_other_file={result} after {duration} s"


run_script(main, timeout=165)
