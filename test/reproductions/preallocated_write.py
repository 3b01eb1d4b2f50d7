#!/usr/bin/python3
# reproduction: bug=13-3 set=long expected=pass
"""Writes above 1 MiB on a volume with little free space, compared with the same ext4 image used directly."""
import contextlib
import os
import sys
import time

from harness import Cluster, format_error


def try_write(descriptor, size):
    try:
        count = os.pwrite(descriptor, b"x" * size, 0)
        os.fsync(descriptor)
        return count
    except OSError as error:
        return format_error(error)


def get_free_size(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize


def run_cases(directory):
    os.setgid(65534)
    os.setuid(65534)
    results = {}
    descriptor = os.open(directory + "/new", os.O_CREAT | os.O_WRONLY)
    free_size = get_free_size(directory)
    results[f"one write of 60% of {free_size >> 20} MiB free"] = try_write(descriptor, free_size * 6 // 10)
    os.ftruncate(descriptor, 0)
    os.posix_fallocate(descriptor, 0, 64 << 20)
    filler = os.open(directory + "/filler", os.O_CREAT | os.O_WRONLY)
    with contextlib.suppress(OSError):
        while True:
            os.write(filler, bytes(1 << 20))
    for size in (1, 2, 8):
        results[f"{size} MiB into a preallocated file on a full disk"] = try_write(descriptor, size << 20)
    os.close(filler)
    os.close(descriptor)
    os.unlink(directory + "/filler")
    os.unlink(directory + "/new")
    return results


with Cluster(image_size=1 << 30) as cluster:
    local_directory = cluster.directory + "/server0/disk/local"
    os.mkdir(local_directory)
    os.chmod(local_directory, 0o777)
    os.chmod(cluster.directory + "/server0", 0o755)
    print("ext4: ", cluster.wait_for_result(cluster.start_child(run_cases, local_directory)))
    time.sleep(6)
    results = cluster.wait_for_result(cluster.start_child(run_cases, cluster.get_path(0)))
    print("nelfs:", results)
failure_count = sum(result == "ENOSPC" for result in results.values())
print(f"enospc_count={failure_count}")
sys.exit(failure_count > 0)
