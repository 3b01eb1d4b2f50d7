#!/usr/bin/python3
# reproduction: bug=differences-3 set=long expected=open_for_writing=ok
"""An open for writing on another client does not break a read lease (F_SETLEASE)."""
import fcntl
import os
import signal
import sys
import traceback

from harness import Cluster, write_file


def run_scenario():
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "file"))
        with open(cluster.get_path(0, "file")) as leased:
            fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            try:
                os.close(os.open(cluster.get_path(1, "file"), os.O_WRONLY | os.O_NONBLOCK))
            except BlockingIOError:
                return False, "open_for_writing=EWOULDBLOCK"
    return True, "open_for_writing=ok"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
