#!/usr/bin/python3
# reproduction: bug=outages-6 set=long expected=pass
"""outages-6: in an outage, the unlock of a file with dirty mapped pages waits for two timeouts."""
import fcntl
import mmap
import os
import signal
import time

from harness import Cluster, format_error, run_scenario_and_exit

TIME_LIMIT = 30


def unlock_in_outage(cluster: Cluster) -> tuple[str, float]:
    descriptor = os.open(cluster.get_path(0, "index"), os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 4096)
    mapping = mmap.mmap(descriptor, 4096)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    mapping[0] = 1
    cluster.send_signal("server0", signal.SIGSTOP)
    time.sleep(1)
    start, result = time.monotonic(), "success"
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
    except OSError as error:
        result = format_error(error)
    seconds = time.monotonic() - start
    cluster.send_signal("server0", signal.SIGCONT)
    return result, seconds


def run_scenario() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        result, seconds = cluster.wait_for_result(cluster.start_child(unlock_in_outage, cluster))
    return seconds > TIME_LIMIT, f"is_late={seconds > TIME_LIMIT} result={result} seconds={seconds:.1f}"


run_scenario_and_exit(run_scenario)
