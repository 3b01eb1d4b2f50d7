#!/usr/bin/python3
# reproduction: bug=builds-5 set=long expected=pass
"""builds-5: another client's stat just after `nelfs upgrade` makes the mount keep a mapped file for ever, so its removal frees no space.

A program on client0 stores to the shared mappings of FILES files. After the upgrade client1 calls fstat on each.
The program exits, and all files are removed. CONTROL=1 leaves the upgrade out, and CONTROL=2 the fstat.
"""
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

CONTROL, FILE_COUNT, FILE_SIZE = get_option("CONTROL", 0), get_option("FILES", 8), get_option("MIB", 16) << 20
RELEASE_TIMEOUT = get_option("WAIT", 30)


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


def store_to_files(cluster, request_pipe, reply_pipe):
    """Run in a child: a process that starts `nelfs upgrade` closes its descriptors at execve, which writes their pages back."""
    mappings, remote_descriptors = [], []
    for index in range(FILE_COUNT):
        descriptor = os.open(cluster.get_path(0, f"file{index}"), os.O_RDWR | os.O_CREAT)
        os.posix_fallocate(descriptor, 0, FILE_SIZE)
        mappings.append(mmap.mmap(descriptor, FILE_SIZE))
        remote_descriptors.append(os.open(cluster.get_path(1, f"file{index}"), os.O_PATH))
    for mapping in mappings:
        mapping[:] = b"x" * FILE_SIZE
    os.write(request_pipe, b"u")
    os.read(reply_pipe, 1)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        list(pool.map(os.fstat, [] if CONTROL == 2 else remote_descriptors))


def get_used_size(cluster):
    usage = os.statvfs(cluster.get_path(1))
    return (usage.f_blocks - usage.f_bfree) * usage.f_frsize


def run_scenario(cluster, mount):
    initial_size, request, reply = get_used_size(cluster), os.pipe(), os.pipe()
    child = cluster.start_child(store_to_files, cluster, request[1], reply[0])
    os.close(request[1])
    os.read(request[0], 1)
    if CONTROL != 1:
        mount.upgrade()
    os.write(reply[1], b"d")
    cluster.wait_for_result(child)
    for index in range(FILE_COUNT):
        os.unlink(cluster.get_path(0, f"file{index}"))
    start = time.monotonic()
    while (kept_size := get_used_size(cluster) - initial_size) > FILE_SIZE / 2 and time.monotonic() - start < RELEASE_TIMEOUT:
        time.sleep(0.5)
    print(f"{kept_size >> 20} of {FILE_COUNT * FILE_SIZE >> 20} MiB are still in use {time.monotonic() - start:.0f} s after the removal")
    return int(kept_size > FILE_SIZE / 2)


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
