#!/usr/bin/python3
# reproduction: bug=journal-9 set=long expected=fsync=EIO lost_size=[1-9]
"""A program on the server keeps its disk full after a restart, so the replay of an acknowledged append fails with EIO.

That program also takes the blocks that the reserves release. CONTROL=1 omits it.
"""
import os
import signal
import time

from deployment import IS_CONTROL, try_call, wait_until
from harness import Cluster, run_scenario_and_exit

RECORD, ATTEMPT_COUNT = b"r" * (100 << 10), 40


def keep_disk_full(path):
    descriptor, step = os.open(path, os.O_CREAT | os.O_WRONLY), 64 << 20
    while True:
        has_failed = try_call(os.posix_fallocate, descriptor, os.fstat(descriptor).st_size, step)
        step = max(4096, step // 2) if has_failed else 64 << 20


def append_and_kill(path, server_pid, mount_pid, ready_path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, RECORD)
    os.kill(server_pid, signal.SIGKILL)
    os.kill(mount_pid, signal.SIGSTOP)
    os.mkdir(ready_path)
    return try_call(os.fsync, descriptor) or "ok"


def run_attempt(cluster, name):
    ready_path, filler_path = f"{cluster.local_directory}/{name}", cluster.directory + "/server0/disk/filler"
    writer = cluster.start_child(append_and_kill, cluster.get_path(0, name), cluster.get_pid("server0"), cluster.get_pid("client0"), ready_path)
    wait_until(lambda: os.path.exists(ready_path), "the writer has killed the server")
    cluster.run_command("start", "server0")
    filler = None if IS_CONTROL else cluster.start_child(keep_disk_full, filler_path)
    time.sleep(1)
    cluster.send_signal("client0", signal.SIGCONT)
    result = cluster.wait_for_result(writer)
    if filler:
        cluster.kill_child(filler)
        os.unlink(filler_path)
    return result, len(RECORD) - os.stat(cluster.get_path(0, name)).st_size


def run_scenario():
    with Cluster(1, options=["--file-system", "xfs"], image_size=512 << 20) as cluster:
        for attempt in range(ATTEMPT_COUNT):
            result, lost_size = run_attempt(cluster, f"log{attempt}")
            if lost_size:
                break
    return lost_size > 0, f"fsync={result} lost_size={lost_size}"


run_scenario_and_exit(run_scenario)
