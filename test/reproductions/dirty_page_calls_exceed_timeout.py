#!/usr/bin/python3
# reproduction: bug=outages-10 set=long expected=pass
"""outages-10: in an outage, a write or msync waits for over 30 s behind later ones on a file with dirty mapped pages."""
import contextlib
import mmap
import os
import signal
import time

from harness import Cluster, run_scenario_and_exit, write_file

TIME_LIMIT, OUTAGE_SECONDS = 30, 85
# The kind of each call, and its start in seconds after that of the outage.
SCHEDULE = [("msync", 1), ("write", 6), ("msync", 12), ("write", 18), ("write", 24), ("msync", 31), ("write", 37), ("msync", 43), ("write", 49)]


def time_call(kind: str, path: str, start: float) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[0] = 1
    time.sleep(start - time.monotonic())
    with contextlib.suppress(OSError):
        mapping.flush() if kind == "msync" else os.pwrite(descriptor, b"y", 0)
    os._exit(round(time.monotonic() - start))


def run_scenario() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        write_file(path := cluster.get_path(0, "file"), b"x" * (8 << 20))
        outage_start, pids = time.monotonic() + 5, []
        for kind, offset in SCHEDULE:
            pids.append(cluster.start_child(time_call, kind, path, outage_start + offset)[0])
            time.sleep(0.2)
        time.sleep(outage_start - time.monotonic())
        cluster.send_signal("server0", signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        cluster.send_signal("server0", signal.SIGCONT)
        durations = []
        for pid in pids:
            durations.append(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
            cluster.child_pids.remove(pid)
    late_count = sum(duration > TIME_LIMIT for duration in durations)
    return late_count > 0, f"late_count={late_count} seconds={durations}"


run_scenario_and_exit(run_scenario)
