#!/usr/bin/python3
# reproduction: bug=outages-10 set=long expected=pass
"""outages-10: in an outage, faults on one page wait for over 30 s if the file has other calls too. OMIT names kinds of call to leave out."""
import contextlib
import mmap
import os
import resource
import signal
import time

from harness import Cluster, get_option, run_scenario_and_exit, write_file

TIME_LIMIT, OUTAGE_SECONDS, FILE_SIZE, FAULT_POSITION = 30, 80, 8 << 20, 5 << 20
# The kind of each call, and its start in seconds after that of the outage.
SCHEDULE = [
    ("write", 5), ("sendfile", 14), ("load", 15), ("load", 21), ("store", 25), ("open", 26),
    ("open", 28), ("sendfile", 32), ("load", 34), ("store", 38), ("load", 47), ("msync", 49),
]


def run_call(kind: str, path: str, start: float) -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    is_writer = kind in ("write", "store", "msync")
    descriptor = os.open(path, os.O_RDWR if is_writer else os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_WRITE if is_writer else mmap.ACCESS_READ)
    if kind in ("write", "msync"):
        mapping[0] = 1
    time.sleep(start - time.monotonic())
    with contextlib.suppress(TimeoutError):
        {
            "write": lambda: os.pwrite(descriptor, b"y", 0),
            "sendfile": lambda: os.sendfile(os.open(os.devnull, os.O_WRONLY), descriptor, 0, 4 << 20),
            "open": lambda: os.open(path, os.O_RDONLY),
            "msync": mapping.flush,
        }.get(kind, lambda: mapping[FAULT_POSITION])()


def run_scenario() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        write_file(path := cluster.get_path(0, "file"), b"x" * FILE_SIZE)
        outage_start, fault_starts = time.monotonic() + 5, {}
        for kind, offset in SCHEDULE:
            if kind not in get_option("OMIT", "").split():
                pid, _ = cluster.start_child(run_call, kind, path, outage_start + offset)
                if kind == "load":  # a writer's exit has a timeout of its own
                    fault_starts[pid] = outage_start + offset
                time.sleep(0.2)
        time.sleep(outage_start - time.monotonic())
        cluster.send_signal("server0", signal.SIGSTOP)
        signal.signal(signal.SIGALRM, lambda *_: cluster.send_signal("server0", signal.SIGCONT))
        signal.alarm(OUTAGE_SECONDS)
        durations = []
        while fault_starts:
            pid, _ = os.wait()
            cluster.child_pids.remove(pid)
            if pid in fault_starts:
                durations.append(round(time.monotonic() - fault_starts.pop(pid), 1))
        signal.alarm(0)
        cluster.send_signal("server0", signal.SIGCONT)
    late_count = sum(duration > TIME_LIMIT for duration in durations)
    return late_count > 0, f"late_count={late_count} seconds={durations}"


run_scenario_and_exit(run_scenario)
