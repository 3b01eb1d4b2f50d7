#!/usr/bin/python3
# reproduction: bug=mount-5 set=long expected=pass
"""A POSIX lock survives the close of its descriptor and the exit of its process, until the mount ends.

In each trial one thread calls F_UNLCK while another thread of the process calls F_SETLK on the same file. Both
return, the process closes the descriptor and exits, and another mount then tests the lock. CONTROL=1 makes the
two calls one after the other. LOCAL=1 runs with the trigger on a local disk.
"""
import fcntl
import os
import sys
import threading
import time
import traceback

from harness import Cluster, get_option

WORKER_COUNT, DURATION = get_option("WORKERS", 16), get_option("DURATION", 20)


def run_trial(path):
    descriptor, barrier = os.open(path, os.O_CREAT | os.O_RDWR), threading.Barrier(2)
    fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0)

    def unlock_file():
        barrier.wait()
        fcntl.lockf(descriptor, fcntl.LOCK_UN)

    thread = threading.Thread(target=unlock_file)
    thread.start()
    barrier.wait()
    if get_option("CONTROL", 0):
        thread.join()
    else:
        time.sleep(0)
    fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0)
    thread.join()
    os.close(descriptor)


def run_worker(prefix):
    trial_count, end = 0, time.monotonic() + DURATION
    while time.monotonic() < end:
        run_trial(f"{prefix}-{trial_count}")
        trial_count += 1
    return trial_count


def is_locked(path):
    with open(path, "r+b") as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


try:
    with Cluster(2) as cluster:
        get_path = (lambda _, name: f"{cluster.local_directory}/{name}") if get_option("LOCAL", 0) else cluster.get_path
        workers = [cluster.start_child(run_worker, get_path(0, f"lock{index}")) for index in range(WORKER_COUNT)]
        names = [f"lock{index}-{trial}" for index, worker in enumerate(workers) for trial in range(cluster.wait_for_result(worker))]
        locked_names = [name for name in names if is_locked(get_path(1, name))]
        time.sleep(get_option("WAIT", 3))
        locked_names = [name for name in locked_names if is_locked(get_path(1, name)) and is_locked(get_path(0, name))]
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"locked_file_count={len(locked_names)} of {len(names)} after every locking process has exited")
sys.exit(int(bool(locked_names)))
