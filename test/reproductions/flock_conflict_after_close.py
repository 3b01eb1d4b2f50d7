#!/usr/bin/python3
# reproduction: bug=mount-11 set=long expected=pass
"""flock(LOCK_NB) gives EWOULDBLOCK on a file whose only holder has closed it, with healthy mounts.

One process locks and closes a private file, alternately through mounts 0 and 1, so no call may fail. Meanwhile
200 threads on mount 0 poll an unrelated lock that is held on mount 0, every 100 ms. CONTROL=1 uses 30 threads.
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

POLLER_COUNT, DURATION = 30 if get_option("CONTROL", 0) else get_option("POLLERS", 200), get_option("DURATION", 20)


def poll_lock(path):
    descriptor = os.open(path, os.O_RDWR)
    while True:
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(get_option("INTERVAL", 0.1))


def start_pollers(path):
    fcntl.flock(os.open(path, os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
    for _ in range(POLLER_COUNT):
        threading.Thread(target=poll_lock, args=(path,)).start()
    signal.pause()


def lock_through_both_mounts(cluster):
    for index in (0, 1):
        with open(cluster.get_path(index, "private")) as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


try:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "private"))
        cluster.start_child(start_pollers, cluster.get_path(0, "busy"))
        time.sleep(2)
        result = measure_calls(lambda: lock_through_both_mounts(cluster), DURATION)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(
    f"false_conflict_count={result['errors'].get('EAGAIN', 0)} of {result['count']} rounds; median {result['p50']} ms, maximum {result['max']} ms"
)
sys.exit(int("EAGAIN" in result["errors"]))
