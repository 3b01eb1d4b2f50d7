#!/usr/bin/python3
# reproduction: bug=redo-3 set=long expected=pass
"""redo-3: on ext4, a posix_fallocate that gives ENOSPC keeps all free space in an empty file that had any preallocation.

A user asks for EXCESS_MIB more than is available.
CONTROL=1 leaves the earlier preallocation of 4 KiB out.
"""
import ctypes
import os
import sys
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL, EXCESS_MIB = get_option("CONTROL", 0), get_option("EXCESS_MIB", 4)
FALLOC_FL_KEEP_SIZE = 1


def get_available_mib(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize >> 20


def try_call(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return format_error(error)
    return "ok"


def allocate_as_user(path):
    os.setgroups([])
    os.setgid(1000)
    os.setuid(1000)
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    if not IS_CONTROL and ctypes.CDLL(None).fallocate(descriptor, FALLOC_FL_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(4096)):
        raise RuntimeError("fallocate with FALLOC_FL_KEEP_SIZE failed")
    result = try_call(os.posix_fallocate, descriptor, 0, get_available_mib(path) + EXCESS_MIB << 20)
    os.close(descriptor)
    return result


def run_scenario(cluster):
    before = get_available_mib(cluster.get_path(1))
    result = cluster.wait_for_result(cluster.start_child(allocate_as_user, cluster.get_path(0, "output")))
    if result != "ENOSPC":
        raise RuntimeError(f"posix_fallocate gave {result}, expected ENOSPC")
    after, status = get_available_mib(cluster.get_path(1)), os.stat(cluster.get_path(1, "output"))
    other_write = try_call(write_file, cluster.get_path(1, "other"), b"x" * 100_000)
    print(
        f"after ENOSPC: size={status.st_size} allocated_mib={status.st_blocks >> 11}; available_mib {before} -> {after}; root's write on another mount: {other_write}"
    )
    return int(after < before - 4)


try:
    with Cluster(2, 1, ["--file-system", "ext4", "--identity", "client"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
