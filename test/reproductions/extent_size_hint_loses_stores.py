#!/usr/bin/python3
# reproduction: bug=outages-1 set=long expected=pass
"""outages-1: on XFS with an extent size hint, a process stores to a mapping, exits with 0, and its pages are lost.

It stores to one page in each of 64 MiB of a sparse file, with 16 MiB of free space.
CONTROL=1 does that in a local directory on the server's disk, where the process gets SIGBUS.
"""
import ctypes
import mmap
import os
import resource
import subprocess

from harness import Cluster, get_option, run_scenario_and_exit

EXTENT_SIZE, EXTENT_COUNT, FREE_SIZE = 1 << 20, 64, 16 << 20


def store_pages(path: str) -> bool:
    """Use the mapping without a descriptor, as a linker does."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    libc, descriptor, size = ctypes.CDLL(None), os.open(path, os.O_RDWR | os.O_CREAT), EXTENT_SIZE * EXTENT_COUNT
    libc.mmap.restype = ctypes.c_void_p
    os.ftruncate(descriptor, size)
    address = libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    libc.madvise(ctypes.c_void_p(address), ctypes.c_size_t(size), mmap.MADV_RANDOM)
    for index in range(EXTENT_COUNT):
        ctypes.memset(address + index * EXTENT_SIZE, ord("s"), 1)
    return True


def run_scenario() -> tuple[bool, str]:
    with Cluster(2, 1, ["--file-system", "xfs"], image_size=1 << 30) as cluster:
        disk = cluster.directory + "/server0/disk"
        os.mkdir(disk + "/local")
        subprocess.run(["xfs_io", "-c", f"extsize {EXTENT_SIZE}", disk + "/export", disk + "/local"], check=True)
        usage = os.statvfs(disk)
        subprocess.run(["fallocate", "-l", str(usage.f_bavail * usage.f_frsize - FREE_SIZE), disk + "/filler"], check=True)
        paths = [disk + "/local/file"] * 2 if get_option("CONTROL", 0) else [cluster.get_path(index, "file") for index in (0, 1)]
        if not cluster.wait_for_result(cluster.start_child(store_pages, paths[0])):
            return False, "has_succeeded=False"
        with open(paths[1], "rb") as stored:
            lost_page_count = EXTENT_COUNT - stored.read().count(b"s")
        return lost_page_count > 0, f"has_succeeded=True lost_page_count={lost_page_count}"


run_scenario_and_exit(run_scenario)
