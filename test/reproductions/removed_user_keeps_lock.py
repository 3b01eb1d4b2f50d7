#!/usr/bin/python3
# reproduction: bug=journal-22 set=long expected=lock_after_removal=EWOULDBLOCK
"""A user's flock still blocks others after that user has been removed from the passwd file."""
import fcntl
import os
import signal
import sys
import tempfile
import time
import traceback

from harness import Cluster, write_file


ROOT_LINE, USER_LINE = b"root:x:0:0::/:/bin/sh\n", b"ann:x:2001:2001::/:/bin/sh\n"


def hold_lock(path, ready):
    os.setgroups([])
    os.setgid(2001)
    os.setuid(2001)
    fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
    os.write(ready, b"1")
    signal.pause()


def run_scenario():
    with tempfile.TemporaryDirectory() as directory:
        write_file(directory + "/passwd", ROOT_LINE + USER_LINE)
        write_file(directory + "/group", b"root:x:0:\nann:x:2001:\n")
        with Cluster(2, options=["--passwd-file", directory + "/passwd", "--group-file", directory + "/group"]) as cluster:
            write_file(cluster.get_path(0, "file"))
            os.chmod(cluster.get_path(0, "file"), 0o666)
            reader, writer = os.pipe()
            cluster.start_child(hold_lock, cluster.get_path(0, "file"), writer)
            os.close(writer)
            assert os.read(reader, 1) == b"1", "the user got no lock"
            write_file(directory + "/new", ROOT_LINE)
            os.rename(directory + "/new", directory + "/passwd")
            time.sleep(2)
            with open(cluster.get_path(1, "file")) as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    return True, "lock_after_removal=EWOULDBLOCK"
    return False, "lock_after_removal=granted"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
