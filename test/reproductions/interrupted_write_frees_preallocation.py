#!/usr/bin/env python3
# reproduction: bug=volumes-1 set=long expected=pass
"""A write above 1 MiB into preallocated space gives ENOSPC after a passing interruption.

A file has its blocks from posix_fallocate, and another mount keeps the disk full. The writer's mount is paused for 6 s
during the write. CONTROL=1 leaves the pause out.
"""
import os
import signal
import time

from deployment import IS_CONTROL, log, run_script, try_call, wait_until

FILE_SIZE, COMPETITOR_COUNT = 256 << 20, 8


def fill_disk(descriptor):
    for size in (1 << 20, 4096):
        while try_call(os.write, descriptor, b"f" * size) == size:
            pass


def main(deployment):
    deployment.image_size = 700 << 20
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    writer, other = deployment.add_workstation(), deployment.add_workstation()
    filler = os.open(other.mountpoint + "/data/filler", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    competitors = [
        os.open(f"{other.mountpoint}/data/log{index}", os.O_CREAT | os.O_WRONLY | os.O_APPEND) for index in range(COMPETITOR_COUNT)
    ]
    descriptor = os.open(writer.mountpoint + "/data/frames", os.O_CREAT | os.O_RDWR)
    os.posix_fallocate(descriptor, 0, FILE_SIZE)
    fill_disk(filler)
    filler_pids = []
    for competitor in competitors:
        if (pid := os.fork()) == 0:
            while True:
                try_call(os.write, competitor, b"f" * (1 << 19))
        filler_pids.append(pid)
    tree_descriptor = os.open(server.disk + "/data/frames", os.O_RDONLY)
    if (fault_pid := os.fork()) == 0:
        wait_until(lambda: os.pread(tree_descriptor, 1, 16 << 20) == b"x", "the write has begun", interval=0.001)
        if not IS_CONTROL:
            os.kill(writer.process.pid, signal.SIGSTOP)
            time.sleep(6)
            log("allocated during the pause:", os.fstat(tree_descriptor).st_blocks * 512)
            os.kill(writer.process.pid, signal.SIGCONT)
        os._exit(0)
    result = try_call(os.pwrite, descriptor, b"x" * FILE_SIZE, 0)
    os.waitpid(fault_pid, 0)
    for pid in filler_pids:
        os.kill(pid, signal.SIGKILL)
    allocated_size = os.fstat(descriptor).st_blocks * 512
    return result != FILE_SIZE, f"pwrite={result} preallocated_size={FILE_SIZE} allocated_size={allocated_size}"


run_script(main)
