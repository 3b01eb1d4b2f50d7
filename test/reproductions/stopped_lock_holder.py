#!/usr/bin/python3
# reproduction: bug=14-7 set=long expected=pass
"""A stopped mount holds a flock. POLLERS processes on a healthy mount poll it with LOCK_NB."""
import fcntl
import os
import signal
import sys
import time

from harness import Cluster, create_and_unlink, get_option, measure_calls, write_file


def hold_lock(path):
    fcntl.flock(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
    time.sleep(600)


def poll_lock(path, duration):
    descriptor = os.open(path, os.O_RDWR)
    return measure_calls(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB), duration, 0.1)


with Cluster() as cluster:
    write_file(cluster.get_path(0, "lock"))
    cluster.start_child(hold_lock, cluster.get_path(1, "lock"))
    time.sleep(0.5)
    print("holder running:", poll_lock(cluster.get_path(0, "lock"), 1))
    cluster.send_signal("client1", signal.SIGSTOP)
    for poller_count in (1, get_option("POLLERS", 100)):
        pollers = [cluster.start_child(poll_lock, cluster.get_path(0, "lock"), 12) for _ in range(poller_count)]
        unrelated = measure_calls(lambda: create_and_unlink(cluster.get_path(0, "other")), 12, 0.05)
        polls = [cluster.wait_for_result(child) for child in pollers][0]
        print(f"holder stopped, {poller_count} pollers: LOCK_NB", polls, "unrelated create+unlink", unrelated, flush=True)
    cluster.send_signal("client1", signal.SIGCONT)
print(f"lock_nb_p50_ms={polls['p50']} unrelated_max_ms={unrelated['max']}")
sys.exit(polls["p50"] > 1000)
