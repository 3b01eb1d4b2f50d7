#!/usr/bin/python3
# reproduction: bug=builds-7 set=long expected=is_stalled=True
"""builds-7: a mount deadlocks in reclaim if it shares a cgroup v1 memory limit with a program's mapped stores.

CONTROL=1 leaves the mount outside the cgroup. While the mount is blocked, so is `ps`.
"""
import mmap
import os
import pathlib
import subprocess
import tempfile
import time

from harness import Cluster, get_option, run_scenario_and_exit

MEMORY_LIMIT, FILE_SIZE, ROUND_COUNT, STALL_SECONDS = 100 << 20, 200 << 20, 4, 20


def create_cgroup():
    for line in pathlib.Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers == "memory":
            cgroup = pathlib.Path(f"/sys/fs/cgroup/memory{path}/nelfs-{os.getpid()}")
            cgroup.mkdir()
            (cgroup / "memory.limit_in_bytes").write_text(str(MEMORY_LIMIT))
            return cgroup
    raise RuntimeError("this script needs the memory controller of cgroup v1")


def open_abort_file(mountpoint):
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "-t", "fusectl", "none", directory], check=True)
        try:
            return open(f"{directory}/{os.minor(os.stat(mountpoint).st_dev)}/abort", "wb", buffering=0)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


def store_pages(path, cgroup, progress):
    (cgroup / "cgroup.procs").write_text(str(os.getpid()))
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_SIZE)
    mapping = mmap.mmap(descriptor, 0)
    for count in range(1, ROUND_COUNT * FILE_SIZE // mmap.PAGESIZE):
        mapping[count * mmap.PAGESIZE % FILE_SIZE] = 1
        progress[:8] = count.to_bytes(8, "little")


def has_stalled(child, progress):
    last_count, last_time = None, 0
    while not os.waitid(os.P_PID, child[0], os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if progress[:8] != last_count:
            last_count, last_time = progress[:8], time.monotonic()
        elif time.monotonic() - last_time > STALL_SECONDS:
            return True
        time.sleep(0.1)
    return False


def run_scenario():
    cgroup, progress = create_cgroup(), mmap.mmap(-1, 8)
    try:
        with Cluster(1) as cluster:
            with open_abort_file(cluster.get_path(0)) as abort_file:
                if not get_option("CONTROL", 0):
                    (cgroup / "cgroup.procs").write_text(str(cluster.get_pid("client0")))
                child = cluster.start_child(store_pages, cluster.get_path(0, "file"), cgroup, progress)
                is_stalled = has_stalled(child, progress)
                if is_stalled:
                    abort_file.write(b"1")
            cluster.wait_for_result(child)
    finally:
        cgroup.rmdir()
    return is_stalled, f"is_stalled={is_stalled} store_count={int.from_bytes(progress[:8], 'little')}"


run_scenario_and_exit(run_scenario)
