#!/usr/bin/python3
# reproduction: bug=journal-8 set=long expected=lost_count=[1-9]
"""An append is lost if the server and the mount are killed just after syncfs. CONTROL=1 calls fsync instead."""
import ctypes
import os
import signal

from deployment import IS_CONTROL, read_file
from harness import Cluster, run_scenario_and_exit

ATTEMPT_COUNT = 5
libc = ctypes.CDLL(None)


def append_and_kill(path, pids):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"record")
    result = (libc.fsync if IS_CONTROL else libc.syncfs)(descriptor)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    return result


def run_scenario():
    lost_count, nodes = 0, ("server0", "client0")
    with Cluster(1) as cluster:
        for attempt in range(ATTEMPT_COUNT):
            path = cluster.get_path(0, f"log{attempt}")
            assert cluster.wait_for_result(cluster.start_child(append_and_kill, path, list(map(cluster.get_pid, nodes)))) == 0
            for node in nodes:
                cluster.run_command("start", node)
            lost_count += read_file(path) != b"record"
    return lost_count > 0, f"lost_count={lost_count} of {ATTEMPT_COUNT}"


run_scenario_and_exit(run_scenario)
