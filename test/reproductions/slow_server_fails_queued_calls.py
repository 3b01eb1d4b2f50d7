#!/usr/bin/python3
# reproduction: bug=history-10 set=long expected=pass
"""With a round trip of 1.2 s and no outage, calls give ETIMEDOUT once one of them has queued in the kernel for 25 s.

16 processes on one mount each call mkdir once in one directory. CONTROL=1 uses a round trip of 0.6 s and 32 processes, which queue as long.
"""
import collections
import os
import signal
import sys
import time

from harness import Cluster, format_error, get_option

DELAY, PROCESS_COUNT = ("600ms", 32) if get_option("CONTROL", 0) else ("1200ms", 16)


def make_directory(path):
    start = time.monotonic()
    try:
        os.mkdir(path)
        return "ok", time.monotonic() - start
    except OSError as error:
        return format_error(error), time.monotonic() - start


signal.alarm(150)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    with Cluster(1, options=["--delay", DELAY]) as cluster:
        children = [cluster.start_child(make_directory, cluster.get_path(0, f"directory{index}")) for index in range(PROCESS_COUNT)]
        results = [cluster.wait_for_result(child) for child in children]
    counts = collections.Counter(outcome for outcome, _ in results)
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"outcomes={dict(counts)} slowest_seconds={max(seconds for _, seconds in results):.1f}")
sys.exit(counts["ok"] != PROCESS_COUNT)
