#!/usr/bin/python3
# reproduction: bug=history-8 set=long expected=pass
"""After another client's rename of a working directory has returned, getcwd gives ENOENT and `..` stays the old parent.

No fault. A process on client1 stays in a directory, which client0 moves between two parents. Two other processes on client1 call
utime (NEIGHBOR=stat, listxattr or utime) on it, by either path. After each rename the first process checks getcwd and `..`.
If the answer is still wrong after 0.3 s, everything stops and it checks again 3 s later. CONTROL=1 leaves the two processes out.
"""
import contextlib
import os
import signal
import sys
import time

from harness import Cluster, format_error, get_option, write_file

MOVE_COUNT = 200


def access_both_paths(root):
    function = getattr(os, get_option("NEIGHBOR", "utime"))
    while True:
        for parent in ("left", "right"):
            with contextlib.suppress(OSError):
                function(f"{root}/{parent}/project")
            time.sleep(0.001)


def read_location():
    try:
        location = os.path.basename(os.path.dirname(os.getcwd()))
    except OSError as error:
        location = format_error(error)
    with open("../name") as file:
        return [location, file.read()]


def run_trial(cluster, name):
    """Return the numbers of renames and wrong answers, the last parent, and [getcwd's parent, ../name] 3 s later."""
    remote_root, local_root = cluster.get_path(0, name), cluster.get_path(1, name)
    for parent in ("left", "right"):
        os.makedirs(f"{remote_root}/{parent}")
        write_file(f"{remote_root}/{parent}/name", parent.encode())
    os.mkdir(f"{remote_root}/left/project")
    neighbors = [cluster.start_child(access_both_paths, local_root) for _ in range(0 if get_option("CONTROL", 0) else 2)]
    os.chdir(f"{local_root}/left/project")
    wrong_count = 0
    try:
        for index in range(MOVE_COUNT):
            source, target = ("left", "right") if index % 2 == 0 else ("right", "left")
            os.rename(f"{remote_root}/{source}/project", f"{remote_root}/{target}/project")
            if read_location() != [target, target]:
                wrong_count += 1
                time.sleep(0.3)
                if read_location() != [target, target]:
                    break
    finally:
        for neighbor in neighbors:
            cluster.kill_child(neighbor)
    time.sleep(3)
    return index + 1, wrong_count, target, read_location()


signal.alarm(150)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    with Cluster(2) as cluster:
        results = [cluster.wait_for_result(cluster.start_child(run_trial, cluster, f"trial{index}")) for index in range(5)]
    permanent_count = sum(location != [parent, parent] for _, _, parent, location in results)
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"(renames, wrong answers, expected parent, [getcwd's parent, ../name] 3 s later): {results}")
wrong_count = sum(result[1] for result in results)
print(f"wrong_answer_count={wrong_count} permanent_count={permanent_count} of {len(results)} trials")
sys.exit(wrong_count > 0)
