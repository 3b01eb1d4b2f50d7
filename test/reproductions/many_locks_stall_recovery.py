#!/usr/bin/python3
# reproduction: bug=limits-11 set=long expected=pass
"""Restoring the byte-range locks of one file takes quadratic time, so a restart and a standby's catch-up stall.

One process holds LOCK_COUNT ranges of one file (65,536 are permitted). CONTROL=1 spreads them over 200 files.
"""
import fcntl
import os
import signal
import subprocess
import sys
import time

from harness import Cluster, create_and_unlink, get_option, measure_calls, write_file

LOCK_COUNT = get_option("LOCK_COUNT", 65000)
FILE_COUNT = 200 if get_option("CONTROL", 0) else 1


def hold_locks(directory, ready_path):
    descriptors = [os.open(f"{directory}/locked{index}", os.O_CREAT | os.O_RDWR) for index in range(FILE_COUNT)]
    for index in reversed(range(LOCK_COUNT)):
        fcntl.lockf(descriptors[index % FILE_COUNT], fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2 * index)
    write_file(ready_path)
    time.sleep(900)


def change_repeatedly(directory, duration):
    return measure_calls(lambda: create_and_unlink(directory + "/changing"), duration, 0.1)


def run_test():
    with Cluster(client_count=2, server_count=3, options=["--replicas", "2"], image_size=1 << 30) as cluster:
        cluster.send_signal("server1", signal.SIGKILL)  # the standby of vol0
        ready_path, start = cluster.local_directory + "/ready", time.monotonic()
        cluster.start_child(hold_locks, cluster.get_path(0), ready_path)
        while not os.path.exists(ready_path):
            time.sleep(0.5)
            if time.monotonic() - start > 600:
                raise RuntimeError("the locks were not taken within 600 s")
        print(f"{LOCK_COUNT} locks took {time.monotonic() - start:.0f} s")
        changer = cluster.start_child(change_repeatedly, cluster.get_path(1), 60)
        cluster.run_command("start", "server1", "--no-wait")
        try:
            is_in_sync = cluster.run_admin("volume", "wait-sync", "vol0", timeout=58).returncode == 0
        except subprocess.TimeoutExpired:
            is_in_sync = False
        print("create and unlink on another client:", cluster.wait_for_result(changer))
        drops = [line for line in cluster.read_log("server0").splitlines() if "going on without" in line and "vol0" in line]
        print(*[line[:260] for line in drops[-3:]], sep="\n")
        cluster.send_signal("server1", signal.SIGKILL)
        time.sleep(4)
        cluster.send_signal("server0", signal.SIGKILL)
        start = time.monotonic()
        cluster.run_command("start", "server0", "--no-wait")
        while (
            subprocess.run(["timeout", "-s", "KILL", "40", "stat", cluster.get_path(1)], capture_output=True).returncode
            and time.monotonic() - start < 120
        ):
            time.sleep(0.2)
        restart_time = time.monotonic() - start
    print(f"is_in_sync={int(is_in_sync)} drop_count={len(drops) - 1} restart_seconds={restart_time:.1f}")
    return int(not is_in_sync)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
