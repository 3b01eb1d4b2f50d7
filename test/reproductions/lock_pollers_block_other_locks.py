#!/usr/bin/python3
# reproduction: bug=mapping-10 set=long expected=pass
"""mapping-10: lock attempts that wait at the server block every other lock call of their mount.

64 threads on client 0 poll a lock that client 1 holds, and client 1 is paused.
Another process on client 0 locks an unrelated file. CONTROL=1 uses 16 threads.
"""
import contextlib
import fcntl
import os
import signal
import sys
import threading
import time
import traceback

from harness import Cluster, get_option, measure_calls, write_file

POLLER_COUNT = 16 if get_option("CONTROL", 0) else 64
DURATION = 12


def poll_lock(path):
    def poll_repeatedly(descriptor):
        while True:
            with contextlib.suppress(OSError):
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            time.sleep(0.2)

    for _ in range(POLLER_COUNT):
        threading.Thread(target=poll_repeatedly, args=(os.open(path, os.O_RDONLY),)).start()
    time.sleep(300)


def hold_lock(path):
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    time.sleep(300)


def run_scenario(cluster):
    write_file(cluster.get_path(0, "log"))
    children = [cluster.start_child(hold_lock, cluster.get_path(1, "log"))]
    time.sleep(1)
    children.append(cluster.start_child(poll_lock, cluster.get_path(0, "log")))
    time.sleep(3)
    cluster.send_signal("client1", signal.SIGSTOP)
    with open(cluster.get_path(0, "unrelated"), "w") as unrelated:
        latencies = measure_calls(lambda: (fcntl.flock(unrelated, fcntl.LOCK_EX), fcntl.flock(unrelated, fcntl.LOCK_UN)), DURATION, 0.02)
    cluster.send_signal("client1", signal.SIGCONT)
    for child in children:
        cluster.kill_child(child)
    print(f"poller_count={POLLER_COUNT} unrelated_flock_milliseconds={latencies}")
    return int(latencies["max"] > 2000 or bool(latencies["errors"]))


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
