#!/usr/bin/python3
# reproduction: bug=history-8 set=long expected=late_count=[1-9]
"""getcwd is wrong for some milliseconds after another client's rename of the working directory has returned.

Two other processes on the same mount call unlink on both paths, which locks the parent. CONTROL=1 leaves them out.
"""
import contextlib
import os
import sys
import time

from harness import Cluster, get_option

MOVE_COUNT, REPAIR_TIMEOUT_SECONDS = 50, 60


def unlink_both_paths(root):
    while True:
        for parent in ("left", "right"):
            with contextlib.suppress(OSError):
                os.unlink(f"{root}{parent}/project")


def is_working_directory(path):
    with contextlib.suppress(FileNotFoundError):
        return os.getcwd() == path
    return False


def count_late_moves(remote_root, local_root):
    os.chdir(local_root + "left/project")
    late_count, source, target = 0, "left/project", "right/project"
    for _ in range(MOVE_COUNT):
        os.rename(remote_root + source, remote_root + target)
        late_count += not is_working_directory(local_root + target)
        deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
        while not is_working_directory(local_root + target):
            if time.monotonic() > deadline:
                raise TimeoutError(f"getcwd did not follow the move within {REPAIR_TIMEOUT_SECONDS} s")
            time.sleep(0.001)
        source, target = target, source
    return late_count


try:
    with Cluster(2) as cluster:
        remote_root, local_root = cluster.get_path(0), cluster.get_path(1)
        os.makedirs(remote_root + "left/project")
        os.mkdir(remote_root + "right")
        neighbors = [cluster.start_child(unlink_both_paths, local_root) for _ in range(0 if get_option("CONTROL", 0) else 2)]
        late_count = int(cluster.wait_for_result(cluster.start_child(count_late_moves, remote_root, local_root)))
        for neighbor in neighbors:
            cluster.kill_child(neighbor)
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"late_count={late_count} of {MOVE_COUNT} moves")
sys.exit(int(late_count > 0))
