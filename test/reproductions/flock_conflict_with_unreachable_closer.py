#!/usr/bin/python3
# reproduction: bug=mount-14 set=long expected=lock_after_close=EWOULDBLOCK
"""flock(LOCK_NB) gives EWOULDBLOCK after the holder's close has returned, if the holder's mount is then paused."""
import fcntl
import os
import signal
import sys
import time
import traceback

from harness import Cluster


def run_scenario():
    with Cluster(2) as cluster:
        holder, contender = (os.open(cluster.get_path(index, "lock"), os.O_CREAT | os.O_RDONLY) for index in range(2))
        fcntl.flock(holder, fcntl.LOCK_EX)
        cluster.send_signal("server0", signal.SIGKILL)
        time.sleep(0.1)
        os.close(holder)
        cluster.send_signal("client0", signal.SIGSTOP)
        try:
            cluster.run_command("start", "server0")
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True, "lock_after_close=EWOULDBLOCK"
        finally:
            cluster.send_signal("client0", signal.SIGCONT)
            os.close(contender)
    return False, "lock_after_close=granted"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
