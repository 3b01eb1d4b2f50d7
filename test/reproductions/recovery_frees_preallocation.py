#!/usr/bin/python3
# reproduction: bug=storage-2 set=quick expected=pass
"""Recovery frees blocks that fallocate(FALLOC_FL_KEEP_SIZE) had reserved, so a later append gets ENOSPC.

FILE_SYSTEM selects ext4 or xfs. CONTROL=1 restarts the server with SIGTERM instead of a power loss.
"""
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

is_control = get_option("CONTROL", 0)
file_system = get_option("FILE_SYSTEM", "ext4")
RESERVED_SIZE = 64 << 20


def fill_disk(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    offset, step = 0, 64 << 20
    while step >= 4096:
        try:
            os.posix_fallocate(descriptor, offset, step)
            offset += step
        except OSError:
            step //= 2
    os.close(descriptor)


def run_case(cluster):
    signal.alarm(120)
    path = cluster.get_path(0, "capture")
    write_file(path, b"header v1\n")
    subprocess.run(["fallocate", "--keep-size", "--length", str(RESERVED_SIZE), path], check=True)
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"header v2\n", 0)
    os.fsync(descriptor)
    os.close(descriptor)
    size_before = os.stat(path).st_blocks * 512
    if is_control:
        cluster.send_signal("server0", signal.SIGTERM)
        while cluster.read_status("server0", "VmRSS"):
            time.sleep(0.05)
    else:
        cluster.run_command("power-loss", "server0")
    cluster.run_command("start", "server0")
    size_after = os.stat(path).st_blocks * 512
    fill_disk(cluster.get_path(1, "filler"))
    descriptor, result = os.open(path, os.O_WRONLY | os.O_APPEND), "ok"
    try:
        for _ in range(64):
            os.write(descriptor, b"x" * (512 << 10))
    except OSError as error:
        result = format_error(error)
    return size_before, size_after, result


def main():
    with Cluster(options=("--file-system", file_system), image_size=1 << 30) as cluster:
        size_before, size_after, result = cluster.wait_for_result(cluster.start_child(run_case, cluster))
    print(
        f"{file_system}: allocated bytes before the restart {size_before}, after it {size_after}; 32 MiB of appends on a full disk: {result}"
    )
    return int(size_after < RESERVED_SIZE or result != "ok")


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
