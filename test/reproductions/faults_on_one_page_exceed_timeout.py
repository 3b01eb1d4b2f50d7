#!/usr/bin/python3
# reproduction: bug=outages-5 set=long expected=pass
"""outages-5: in an outage, a page fault waits for over 30 s if later faults of other processes need the same page."""
import mmap
import os
import resource
import signal
import time

from harness import Cluster, run_scenario_and_exit, write_file

TIME_LIMIT, OUTAGE_SECONDS, FAULT_OFFSETS = 30, 75, range(1, 45, 4)


def load_page(path: str, start: float) -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    time.sleep(start - time.monotonic())
    mapping.read_byte()


def run_scenario() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        write_file(path := cluster.get_path(0, "library"), b"x" * 4096)
        outage_start = time.monotonic() + 5
        starts = {cluster.start_child(load_page, path, outage_start + offset)[0]: outage_start + offset for offset in FAULT_OFFSETS}
        time.sleep(outage_start - time.monotonic())
        cluster.send_signal("server0", signal.SIGSTOP)
        signal.signal(signal.SIGALRM, lambda *_: cluster.send_signal("server0", signal.SIGCONT))
        signal.alarm(OUTAGE_SECONDS)
        durations = []
        while starts:
            pid, _ = os.wait()
            cluster.child_pids.remove(pid)
            durations.append(round(time.monotonic() - starts.pop(pid), 1))
        signal.alarm(0)
        cluster.send_signal("server0", signal.SIGCONT)
    late_count = sum(duration > TIME_LIMIT for duration in durations)
    return late_count > 0, f"late_count={late_count} seconds={durations}"


run_scenario_and_exit(run_scenario)
