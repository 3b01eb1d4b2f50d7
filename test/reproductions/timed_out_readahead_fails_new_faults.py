#!/usr/bin/python3
# reproduction: bug=mounts-1 set=long expected=pass
"""mounts-1: after an outage has ended, a new program gets SIGBUS on a file whose readahead had timed out.

During a pause of the server, a program calls posix_fadvise(POSIX_FADV_WILLNEED) and computes. The server resumes when that
readahead has timed out. Another program then opens the file, which succeeds, and loads from a mapping of it.
CONTROL=1 leaves the posix_fadvise out.
"""
import mmap
import os
import signal
import time

from harness import Cluster, get_option, measure_calls, run_scenario_and_exit, write_file

IS_CONTROL, FILE_SIZE = get_option("CONTROL", 0), 1 << 16


def prefetch_and_compute(cluster):
    descriptor = os.open(cluster.get_path(0, "file"), os.O_RDONLY)
    cluster.send_signal("server0", signal.SIGSTOP)
    time.sleep(0.2)
    if not IS_CONTROL:
        os.posix_fadvise(descriptor, 0, FILE_SIZE, os.POSIX_FADV_WILLNEED)
    deadline = time.monotonic() + (40 if IS_CONTROL else 10)
    while time.monotonic() < deadline:  # no system call
        pass


def load_first_byte(path):
    return mmap.mmap(os.open(path, os.O_RDONLY), FILE_SIZE, prot=mmap.PROT_READ)[0]


def run_scenario():
    with Cluster(1) as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"x" * FILE_SIZE)
        prefetcher = cluster.start_child(prefetch_and_compute, cluster)
        time.sleep(1)
        errors = measure_calls(lambda: os.stat(path), 0.001)["errors"]
        time.sleep(0.1)
        cluster.send_signal("server0", signal.SIGCONT)
        while measure_calls(lambda: os.stat(path), 0.001, 0.01)["errors"]:
            pass
        start, failure_times = time.monotonic(), []
        while time.monotonic() - start < 4:
            if cluster.wait_for_result(cluster.start_child(load_first_byte, path)) != ord("x"):
                failure_times.append(round(time.monotonic() - start, 2))
            time.sleep(0.1)
        cluster.kill_child(prefetcher)
    if not errors:
        raise RuntimeError("no call timed out during the pause")
    return bool(failure_times), f"seconds after the first successful stat at which a load was killed: {failure_times}"


run_scenario_and_exit(run_scenario)
