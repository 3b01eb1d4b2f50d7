#!/usr/bin/python3
# reproduction: bug=upgrade-5 set=long expected=stat_is_blocked=True
"""A stopped mount is killed together with its watchdog, which is dropping a dirty page. A stat then blocks until the next mount.

CONTROL=1 leaves the watchdog alive.
"""
import glob
import mmap
import os
import signal
import subprocess
import time

from deployment import IS_CONTROL, read_file, wait_until
from harness import Cluster, run_scenario_and_exit, write_file

SYS_WRITE, TIMEOUT_SECONDS = b"1", 35


def keep_dirty_page(path, ready_path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[0] = 1
    write_file(ready_path)
    time.sleep(600)


def read_thread_files(pid, name):
    return [read_file(path).split() for path in glob.glob(f"/proc/{pid}/task/*/{name}")]


def run_scenario():
    with Cluster(1) as cluster:
        write_file(path := cluster.get_path(0, "file"), bytes(4096))
        cluster.start_child(keep_dirty_page, path, ready_path := cluster.local_directory + "/ready")
        wait_until(lambda: os.path.exists(ready_path), "the page is dirty")
        (watchdog,) = map(int, sum(read_thread_files(cluster.get_pid("client0"), "children"), []))
        cluster.send_signal("client0", signal.SIGSTOP)
        wait_until(lambda: any(fields[0] == SYS_WRITE for fields in read_thread_files(watchdog, "syscall")), "the watchdog drops the page")
        if not IS_CONTROL:
            os.kill(watchdog, signal.SIGKILL)
        cluster.send_signal("client0", signal.SIGKILL)
        with subprocess.Popen(["stat", path], stdout=subprocess.DEVNULL) as caller:
            try:
                is_blocked = caller.wait(TIMEOUT_SECONDS) is None
            except subprocess.TimeoutExpired:
                is_blocked = True
            cluster.run_command("start", "client0")
    return is_blocked, f"stat_is_blocked={is_blocked}"


run_scenario_and_exit(run_scenario)
