#!/usr/bin/python3
# reproduction: bug=outages-13 set=quick expected=pass
"""outages-13: after a page fault has timed out, faults on other pages of that file fail at once, for as long as they keep coming."""
import mmap
import resource
import signal
import time

from harness import Cluster, run_scenario_and_exit

# Each process has a page of its own, outside the others' readahead windows.
PROCESS_COUNT, PAGE_DISTANCE, START_INTERVAL = 12, 8 << 20, 0.2


def load_page(mapping: mmap.mmap, index: int) -> int:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    return mapping[index * PAGE_DISTANCE]


def run_scenario() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        with open(cluster.get_path(0, "library"), "x+b") as file:
            file.truncate((PROCESS_COUNT + 1) * PAGE_DISTANCE)
        with open(file.name, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            cluster.send_signal("server0", signal.SIGSTOP)
            if cluster.wait_for_result(cluster.start_child(load_page, mapping, PROCESS_COUNT)) is not None:
                raise RuntimeError("the first fault has succeeded while the server was paused")
            children = []
            for index in range(PROCESS_COUNT):
                children.append(cluster.start_child(load_page, mapping, index))
                time.sleep(START_INTERVAL)
            cluster.send_signal("server0", signal.SIGCONT)
            failed_count = sum(cluster.wait_for_result(child) is None for child in children)
    return failed_count > 0, f"failed_count={failed_count} of {PROCESS_COUNT} faults in the outage's last seconds"


run_scenario_and_exit(run_scenario)
