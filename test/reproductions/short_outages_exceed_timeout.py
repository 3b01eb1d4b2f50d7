#!/usr/bin/python3
# reproduction: bug=journal-35 set=long expected=call_seconds=\d+ errors={}
"""A path through 35 absolute symlinks takes over 30 s of repeated outages, each of 1.5 s, without an error."""
import os
import signal
import sys
import time
import traceback

from harness import Cluster, measure_calls, write_file

LINK_COUNT, CALL_LIMIT_SECONDS = 35, 30


def pause_repeatedly(cluster):
    for _ in range(28):
        cluster.send_signal("server0", signal.SIGSTOP)
        time.sleep(1.5)
        cluster.send_signal("server0", signal.SIGCONT)
        time.sleep(0.05)


def run_scenario():
    with Cluster(1, 1, ["--delay", "100ms"]) as cluster:
        write_file(cluster.get_path(0, "0"))
        for index in range(LINK_COUNT):
            os.symlink(cluster.get_path(0, str(index)), cluster.get_path(0, str(index + 1)))
        caller = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(0, str(LINK_COUNT))), 0.001)
        pause_repeatedly(cluster)
        result = cluster.wait_for_result(caller)
    return result["max"] > 1000 * CALL_LIMIT_SECONDS, f"call_seconds={result['max'] / 1000:.0f} errors={result['errors']}"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
