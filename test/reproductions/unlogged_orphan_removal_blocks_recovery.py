#!/usr/bin/python3
# reproduction: bug=storage-12 set=long expected=pass
"""Writes take the blocks of an orphan whose removal is not yet logged, and redo then has no space.

A fragmented file fills an ext4 disk, so that its removal is slow. CONTROL=1 waits for the end of the removal before the writes.
TRIGGER=truncate frees the blocks by a truncation, whose intent is logged but completed only after the data is restored.
"""
import os
import signal
import sys
import threading
import time
import traceback

from harness import Cluster, get_option, write_file

is_control = get_option("CONTROL", 0)
trigger = get_option("TRIGGER", "unlink")
MIB, BLOCK_SIZE = 1 << 20, 4096
WRITE_SIZE, WRITE_COUNT = 240 << 10, 84


def get_free_size(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize


def create_fragmented_file(path):
    """Fill the disk with one extent for each block. Unwritten extents keep the image sparse."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    index = 0
    while index % 64 or get_free_size(path) > MIB:
        os.posix_fallocate(descriptor, 2 * index * BLOCK_SIZE, BLOCK_SIZE)
        index += 1
    os.close(descriptor)


def write_and_cut_power(cluster):
    signal.alarm(150)
    disk, server_pid, data = cluster.directory + "/server0/disk", cluster.get_pid("server0"), os.urandom(WRITE_SIZE)
    output = os.open(cluster.get_path(0, "output"), os.O_WRONLY)
    if trigger == "truncate":
        threading.Thread(target=os.truncate, args=(cluster.get_path(1, "fragmented"), 0), daemon=True).start()
    else:
        os.unlink(cluster.get_path(1, "fragmented"))
    while get_free_size(disk) < 50 * MIB:
        time.sleep(0.001)
    previous_size = 0
    while is_control and previous_size != (previous_size := get_free_size(disk)):
        time.sleep(0.5)
    for _ in range(WRITE_COUNT):
        assert os.write(output, data) == WRITE_SIZE
    os.fsync(output)
    os.kill(server_pid, signal.SIGKILL)
    free_size = get_free_size(disk)
    cluster.run_command("power-loss", "server0")
    for _ in range(3):
        if (result := cluster.run_command("start", "server0", check=False)).returncode == 0:
            with open(cluster.get_path(1, "output"), "rb") as recovered:
                return free_size, "recovered" if recovered.read() == data * WRITE_COUNT else "wrong data"
    return free_size, "three starts failed: " + result.stderr.strip().rsplit('": ', 1)[-1]


def main():
    with Cluster(image_size=4 << 30) as cluster:
        cluster.send_signal("server0", signal.SIGTERM)
        while cluster.read_status("server0", "VmRSS"):
            time.sleep(0.05)
        write_file(cluster.directory + "/server0/disk/export/output")
        create_fragmented_file(cluster.directory + "/server0/disk/export/fragmented")
        cluster.run_command("start", "server0")
        for index in range(2):
            os.stat(cluster.get_path(index, "output"))
        time.sleep(1)  # both sessions reassert their holds
        free_size, outcome = cluster.wait_for_result(cluster.start_child(write_and_cut_power, cluster))
    print(f"{trigger}: {free_size // MIB} MiB were free at the kill; {outcome}")
    return int(outcome != "recovered")


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
