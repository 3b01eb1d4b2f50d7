#!/usr/bin/python3
# reproduction: bug=journal-2 set=long expected=second_lock=granted
"""Two clients both get an exclusive flock on one directory."""
import fcntl
import os
import sys
import traceback

from harness import Cluster


def run_scenario():
    with Cluster(2) as cluster:
        descriptors = [os.open(cluster.get_path(index), os.O_RDONLY) for index in range(2)]
        fcntl.flock(descriptors[0], fcntl.LOCK_EX)
        try:
            fcntl.flock(descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB)
            outcome = "granted"
        except BlockingIOError:
            outcome = "EWOULDBLOCK"
        for descriptor in descriptors:
            os.close(descriptor)
    return outcome == "granted", f"second_lock={outcome}"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
