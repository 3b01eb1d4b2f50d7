#!/usr/bin/python3
# reproduction: bug=mapping-7 set=long expected=pass
"""mapping-7: after a rename on the same mount, ".." still leads to the old parent, if others poll the path with certain calls.

POLL is dot (stat of job/.), child (stat of job/work), statvfs, chown or stat. CONTROL=1 polls with stat of job, which is fixed.
"""
import contextlib
import os
import sys
import time
import traceback

from harness import Cluster, get_option

POLL, DURATION = "stat" if get_option("CONTROL", 0) else get_option("POLL", "statvfs"), get_option("DURATION", 15)
POLLS = {
    "stat": os.stat,
    "dot": lambda path: os.stat(path + "/."),
    "child": lambda path: os.stat(path + "/work"),
    "statvfs": os.statvfs,
    "chown": lambda path: os.chown(path, 0, 0),
}


def poll_repeatedly(root):
    while True:
        for parent in "ab":
            with contextlib.suppress(FileNotFoundError):
                POLLS[POLL](f"{root}{parent}/job")


def count_wrong_parents(root):
    """Return the renames, and those after which ".." is still wrong 0.5 s later."""
    inodes = {parent: os.stat(root + parent).st_ino for parent in "ab"}
    rename_count, wrong_count, source, target, end = 0, 0, "a", "b", time.monotonic() + DURATION
    while time.monotonic() < end:
        os.chdir(f"{root}{source}/job/work")
        time.sleep(0.02)
        os.rename(f"{root}{source}/job", f"{root}{target}/job")
        rename_count += 1
        if os.stat("../..").st_ino != inodes[target]:
            time.sleep(0.5)
            wrong_count += os.stat("../..").st_ino != inodes[target]
        source, target = target, source
    return rename_count, wrong_count


def run_scenario(cluster):
    root = cluster.get_path(0)
    os.makedirs(root + "a/job/work")
    os.mkdir(root + "b")
    pollers = [cluster.start_child(poll_repeatedly, root) for _ in range(3)]
    rename_count, wrong_count = cluster.wait_for_result(cluster.start_child(count_wrong_parents, root))
    for poller in pollers:
        cluster.kill_child(poller)
    print(f"poll={POLL} rename_count={rename_count} wrong_parent_count={wrong_count}")
    return int(wrong_count > 0)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
