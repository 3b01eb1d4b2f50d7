#!/usr/bin/python3
# reproduction: bug=storage-10 set=long expected=pass
"""A power loss restores a removed stage file, so redo has no space and the volume never starts again.

The disk has 200 MiB free. One 99 MiB write succeeds, then 24 MiB of small writes are fsynced, and then the power fails.
FILE_SYSTEM selects ext4 or xfs. CONTROL=1 writes the 99 MiB in calls of 1 MiB, which use no stage.
"""
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

is_control = get_option("CONTROL", 0)
file_system = get_option("FILE_SYSTEM", "ext4")
MIB = 1 << 20
FREE_SIZE, LARGE_SIZE, SMALL_SIZE, SMALL_COUNT = 200 * MIB, 99 * MIB, 128 << 10, 192


def get_free_size(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize


def write_and_cut_power(cluster):
    signal.alarm(150)
    large_data, small_data = b"L" * LARGE_SIZE, os.urandom(SMALL_SIZE)
    filler, large, small = (os.open(cluster.get_path(0, name), os.O_CREAT | os.O_WRONLY) for name in ("filler", "large", "small"))
    os.posix_fallocate(filler, 0, get_free_size(cluster.get_path(0)) - FREE_SIZE)
    time.sleep(6)  # the tree sync
    step = MIB if is_control else LARGE_SIZE
    for offset in range(0, LARGE_SIZE, step):
        assert os.write(large, large_data[offset : offset + step]) == step
    os.fsync(large)
    time.sleep(0.2)
    for _ in range(SMALL_COUNT):
        assert os.write(small, small_data) == SMALL_SIZE
    os.fsync(small)
    for descriptor in (filler, large, small):
        os.close(descriptor)
    free_size = get_free_size(cluster.get_path(0))
    cluster.run_command("power-loss", "server0")
    for _ in range(3):
        if (result := cluster.run_command("start", "server0", check=False)).returncode == 0:
            with open(cluster.get_path(1, "small"), "rb") as recovered:
                return free_size, "recovered" if recovered.read() == small_data * SMALL_COUNT else "wrong data"
    stages = os.listdir(cluster.directory + "/server0/disk/state/stages")
    return free_size, f"three starts failed with {len(stages)} stage file left: " + result.stderr.strip().rsplit('": ', 1)[-1]


def main():
    with Cluster(options=("--file-system", file_system), image_size=1 << 30) as cluster:
        free_size, outcome = cluster.wait_for_result(cluster.start_child(write_and_cut_power, cluster))
    print(f"{file_system}: {free_size // MIB} MiB were free at the power loss; {outcome}")
    return int(outcome != "recovered")


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
