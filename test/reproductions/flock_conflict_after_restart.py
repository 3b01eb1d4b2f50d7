#!/usr/bin/python3
# reproduction: bug=mount-14 set=quick expected=pass
"""flock(LOCK_NB) gives EWOULDBLOCK after the holder's close has returned, if the server restarts meanwhile.

Mount 0 takes the lock. The server is killed, mount 0 closes the file, and only then mount 1 tries the lock, while
the server is started again. CONTROL=1 omits the kill.
"""
import fcntl
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

ROUND_COUNT = 10


def has_conflict(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False


def run_round(cluster, name):
    holder, contender = (os.open(cluster.get_path(index, name), os.O_CREAT | os.O_RDONLY) for index in range(2))
    fcntl.flock(holder, fcntl.LOCK_EX)
    if not get_option("CONTROL", 0):
        cluster.send_signal("server0", signal.SIGKILL)
        time.sleep(0.1)
    os.close(holder)
    child = cluster.start_child(has_conflict, contender)
    if not get_option("CONTROL", 0):
        cluster.run_command("start", "server0")
    result = cluster.wait_for_result(child)
    os.close(contender)
    assert result is not None, "flock gave an unexpected error"
    return result


try:
    with Cluster(2) as cluster:
        conflict_count = sum(run_round(cluster, f"lock{index}") for index in range(ROUND_COUNT))
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"false_conflict_count={conflict_count} of {ROUND_COUNT}")
sys.exit(int(conflict_count > 0))
