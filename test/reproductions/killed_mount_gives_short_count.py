#!/usr/bin/python3
# reproduction: bug=13-3 set=long expected=is_short=True
"""A large write returns a short count although it was applied whole, if the mount dies while it answers the parts."""
import os
import signal
import sys
import traceback

from harness import Cluster, write_file

WRITE_SIZE = 256 << 20


def write_once(path):
    return os.write(os.open(path, os.O_WRONLY), b"x" * WRITE_SIZE)


def run_scenario():
    with Cluster(2) as cluster:
        write_file(cluster.get_path(1, "file"))
        writer = cluster.start_child(write_once, cluster.get_path(0, "file"))
        while (size := os.stat(cluster.get_path(1, "file")).st_size) == 0:
            pass
        cluster.send_signal("client0", signal.SIGKILL)
        count = cluster.wait_for_result(writer)
    is_short = count is not None and count < size
    return is_short, f"is_short={is_short} count={count} size={size}"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
