#!/usr/bin/python3
# reproduction: bug=builds-1 set=long expected=pass
"""builds-1: just after `nelfs upgrade`, the mount takes its inherited dirty pages for clean.

Each round stores to the shared mappings of FILES files, runs `nelfs upgrade` to its end, and then makes one call on each file:
  utime  futimens, whose mtime must still be there after fsync
  seek   SEEK_DATA, which must find the stores
  stat   fstat on another mount, whose mtime must cover the stores
CONTROL=1 leaves the upgrade out.
"""
import collections
import concurrent.futures
import contextlib
import mmap
import os
import re
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL, FILE_COUNT, FILE_SIZE = get_option("CONTROL", 0), get_option("FILES", 300), get_option("KIB", 256) << 10
OPERATIONS, ROUND_COUNT, OLD_TIME = get_option("OPERATIONS", "utime seek stat").split(), get_option("ROUNDS", 2), 1000


class UpgradableMount:
    """Replace client0's process by one without a supervisor, since the local cluster's mounts refuse an upgrade."""

    def __init__(self, cluster):
        self.cluster, self.directory = cluster, cluster.directory + "/client0"
        self.pid = cluster.get_pid("client0")
        self.stop()
        ready_count = cluster.read_log("client0").count("msg=ready")
        with open(self.directory + "/log", "ab") as log:
            command = [cluster.binary, "mount", "--config", self.directory + "/config.toml"]
            self.pid = subprocess.Popen(command, stdout=log, stderr=log).pid
        deadline = time.monotonic() + 30
        while cluster.read_log("client0").count("msg=ready") == ready_count and time.monotonic() < deadline:
            time.sleep(0.05)

    def upgrade(self):
        command = [self.cluster.binary, "upgrade", self.cluster.directory + "/mnt/client0"]
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=90).stdout
        self.pid = int(re.search(r"process (\d+) took over", output)[1])

    def stop(self):
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.pid, signal.SIGTERM)
        deadline = time.monotonic() + 30
        while os.path.exists(f"/proc/{self.pid}/fd/2") and time.monotonic() < deadline:
            time.sleep(0.05)


def is_call_wrong(operation, descriptor, remote_descriptor):
    if operation == "stat":
        return os.fstat(remote_descriptor).st_mtime == OLD_TIME
    if operation == "utime":
        os.utime(descriptor, (2 * OLD_TIME, 2 * OLD_TIME))
        os.fsync(descriptor)
        return os.fstat(descriptor).st_mtime != 2 * OLD_TIME
    try:
        return os.lseek(descriptor, 0, os.SEEK_DATA) != 0
    except OSError:
        return True


def count_wrong_calls(cluster, operation, request_pipe, reply_pipe):
    """Run in a child: a process that starts `nelfs upgrade` closes its descriptors at execve, which writes their pages back."""
    with concurrent.futures.ThreadPoolExecutor(32) as pool:

        def create_file(index):
            name = f"{operation}{index}"
            descriptor = os.open(cluster.get_path(0, name), os.O_RDWR | os.O_CREAT | os.O_TRUNC)
            os.ftruncate(descriptor, FILE_SIZE)
            os.utime(descriptor, (OLD_TIME, OLD_TIME))
            mapping = mmap.mmap(descriptor, FILE_SIZE)
            return descriptor, mapping, os.open(cluster.get_path(1, name), os.O_PATH)

        files = list(pool.map(create_file, range(FILE_COUNT)))
        for _, mapping, _ in files:
            mapping[:] = b"x" * FILE_SIZE
        os.write(request_pipe, b"u")
        os.read(reply_pipe, 1)
        return sum(pool.map(lambda file: is_call_wrong(operation, file[0], file[2]), files))


def run_scenario(cluster, mount):
    wrong_counts = collections.Counter()
    for operation in OPERATIONS * ROUND_COUNT:
        request, reply = os.pipe(), os.pipe()
        child = cluster.start_child(count_wrong_calls, cluster, operation, request[1], reply[0])
        os.close(request[1])
        os.read(request[0], 1)
        if not IS_CONTROL:
            mount.upgrade()
        os.write(reply[1], b"d")
        wrong_counts[operation] += cluster.wait_for_result(child)
    print(f"wrong results of {FILE_COUNT * ROUND_COUNT} calls of each kind: {dict(wrong_counts)}")
    return int(any(wrong_counts.values()))


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        mount = UpgradableMount(cluster)
        try:
            exit_status = run_scenario(cluster, mount)
        finally:
            mount.stop()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
