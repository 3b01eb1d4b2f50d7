#!/usr/bin/env python3
# reproduction: bug=writes-2 set=long expected=pass
"""A server that undoes a large overwrite after SIGTERM goes on serving, but no longer learns of revocations.

The disk transfers BYTES_PER_SECOND. CONTROL=1 leaves the SIGTERM out. It takes about two minutes.
"""
import os
import signal
import time
from unittest import mock

from deployment import IS_CONTROL, log, read_file, run_script, try_call, wait_until, write_file
from faulty_disk import FaultyDisk

WRITE_SIZE, BYTES_PER_SECOND = int(os.environ.get("WRITE_MIB", 112)) << 20, int(os.environ.get("BYTES_PER_SECOND", 10_000_000))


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
    _, server = deployment.add_servers(2)
    location = server.get_location("data", creates=True)
    write_file(server.disk + "/data/cache", b"a" * WRITE_SIZE)
    write_file(server.disk + "/data/secret", b"secret")
    deployment.run_admin("volume", "add", "data", location)
    server.stop()
    SlowDisk(server)
    server.start()
    writer, revoked = (deployment.add_workstation() for _ in range(2))
    secret_path = revoked.mountpoint + "/data/secret"
    wait_until(lambda: read_file(secret_path), "the volume answers")
    if (pid := os.fork()) == 0:
        try_call(os.pwrite, os.open(writer.mountpoint + "/data/cache", os.O_RDWR), b"b" * WRITE_SIZE, 0)
        os._exit(0)
    wait_until(lambda: has_new_data(server.disk + "/data/cache", WRITE_SIZE * 9 // 10), "90% are written", timeout=90, interval=0.01)
    if not IS_CONTROL:
        server.process.send_signal(signal.SIGTERM)
    time.sleep(0.5)
    command = deployment.run_admin("host", "revoke", revoked.name, check=False)
    log(f"host revoke exited with {command.returncode}: {command.stdout}")
    start, access_seconds = time.monotonic(), 0
    while try_call(read_file, secret_path) == b"secret":
        access_seconds = time.monotonic() - start
        time.sleep(0.5)
    os.kill(pid, signal.SIGKILL)
    return access_seconds > 0, f"revoke_exit_status={command.returncode} seconds_of_access_after_it={access_seconds:.1f}"


run_script(main, timeout=165)
