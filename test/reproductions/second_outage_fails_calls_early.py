#!/usr/bin/python3
# reproduction: bug=journal-34 set=long expected=pass
"""A call fails in an outage of 21 s that follows another by a second. A single outage of 22 s fails nothing.

The mount takes the new call for one that the first outage has delayed. CONTROL=1 omits the first outage.
"""
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option, measure_calls, write_file


def call_during_pause(cluster, pause_seconds):
    cluster.send_signal("server0", signal.SIGSTOP)
    callers = []
    for seconds in (3, pause_seconds - 3):
        callers.append(cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(0, "file")), 0.001))
        time.sleep(seconds)
    cluster.send_signal("server0", signal.SIGCONT)
    return [name for caller in callers for name in cluster.wait_for_result(caller)["errors"]]


def run_scenario():
    with Cluster(1) as cluster:
        write_file(cluster.get_path(0, "file"))
        if not get_option("CONTROL", 0):
            call_during_pause(cluster, get_option("FIRST_SECONDS", 4.5))
            time.sleep(get_option("GAP_SECONDS", 1.0))
        errors = call_during_pause(cluster, 21)
    return bool(errors), f"errors={errors}"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
