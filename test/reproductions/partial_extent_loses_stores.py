#!/usr/bin/python3
# reproduction: bug=outages-9 set=long expected=pass
"""outages-9: under an XFS extent size hint, a store to the rest of a partly allocated extent is accepted, and lost.

CONTROL=1 stores in a local directory on the server's disk, where the process gets SIGBUS.
"""
import ctypes
import mmap
import os
import resource
import subprocess

from harness import Cluster, get_option, run_scenario_and_exit, write_file

EXTENT_SIZE, ALLOCATED_SIZE, FREE_SIZE = 4 << 20, 3968 << 10, 2 << 20


def store_last_byte(path: str) -> bool:
    """Use the mapping without a descriptor, as a linker does."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    libc, descriptor = ctypes.CDLL(None), os.open(path, os.O_RDWR)
    libc.mmap.restype = ctypes.c_void_p
    os.ftruncate(descriptor, EXTENT_SIZE)
    address = libc.mmap(None, ctypes.c_size_t(EXTENT_SIZE), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    ctypes.memset(address + EXTENT_SIZE - 1, ord("s"), 1)
    return True


def run_scenario() -> tuple[bool, str]:
    with Cluster(2, 1, ["--file-system", "xfs"], image_size=1 << 30) as cluster:
        disk = cluster.directory + "/server0/disk"
        os.mkdir(disk + "/local")
        subprocess.run(["xfs_io", "-c", f"extsize {EXTENT_SIZE}", disk + "/export", disk + "/local"], check=True)
        paths = [disk + "/local/file"] * 2 if get_option("CONTROL", 0) else [cluster.get_path(index, "file") for index in (0, 1)]
        write_file(paths[0], b"x" * EXTENT_SIZE)
        os.truncate(paths[0], ALLOCATED_SIZE)
        usage = os.statvfs(disk)
        subprocess.run(["fallocate", "-l", str(usage.f_bavail * usage.f_frsize - FREE_SIZE), disk + "/filler"], check=True)
        if not cluster.wait_for_result(cluster.start_child(store_last_byte, paths[0])):
            return False, "has_succeeded=False"
        with open(paths[1], "rb") as stored:
            is_lost = not stored.read().endswith(b"s")
        return is_lost, f"has_succeeded=True is_lost={is_lost}"


run_scenario_and_exit(run_scenario)
