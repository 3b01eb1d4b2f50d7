#!/usr/bin/python3
# reproduction: bug=links-1 set=long expected=pass
"""links-1: a POSIX lock whose close was made in an outage still conflicts after its mount has answered another call."""
import fcntl
import os
import signal
import sys
import time

from harness import Cluster, write_file

with Cluster(2, 1, image_size=1 << 30) as cluster:
    write_file(cluster.get_path(0, "file"), b"")
    holder, contender = (os.open(cluster.get_path(index, "file"), os.O_RDWR) for index in range(2))
    fcntl.lockf(holder, fcntl.LOCK_EX)
    cluster.send_signal("server0", signal.SIGSTOP)
    try:
        os.path.exists(cluster.get_path(0, "file"))  # it times out, so the unlock is never sent
        os.close(holder)
    finally:
        cluster.send_signal("server0", signal.SIGCONT)
    while not os.path.exists(cluster.get_path(0, "file")):
        time.sleep(0.01)
    try:
        fcntl.lockf(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        has_conflict = False
    except BlockingIOError:
        has_conflict = True
    os.close(contender)
print(f"has_conflict={has_conflict}")
sys.exit(int(has_conflict))
