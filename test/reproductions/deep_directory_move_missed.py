#!/usr/bin/python3
# reproduction: bug=limits-13 set=quick expected=pass
"""Another client's move of a working directory is never refreshed if its path on the server exceeds PATH_MAX, so "../name" opens the wrong file.

The path on the mount is below 4,096 bytes. CONTROL=1 makes it 400 bytes shorter.
"""
import os
import signal
import sys
import time

from harness import Cluster, get_option, write_file


def open_deep_directory(root, names, creates):
    descriptor = os.open(root, os.O_PATH)
    for name in names:
        if creates:
            os.mkdir(name, dir_fd=descriptor)
        descriptor = os.open(name, os.O_PATH, dir_fd=descriptor)
    return f"/proc/self/fd/{descriptor}"


def run_case(cluster):
    signal.alarm(100)
    relative_length = 4096 - len(cluster.directory + "/server0/disk/export/") - (400 if get_option("CONTROL", 0) else 0) - len("/old/work")
    names = ["d" * 199] * (relative_length // 200) + ["e" * max(relative_length % 200, 1)]
    mover = open_deep_directory(cluster.get_path(0), names, True)
    for name in ("old", "new"):
        os.mkdir(f"{mover}/{name}")
        write_file(f"{mover}/{name}/label", name.encode())
    os.mkdir(mover + "/old/work")
    os.chdir(open_deep_directory(cluster.get_path(1), names, False) + "/old/work")
    print("length of the working directory's path:", len(os.getcwd()))
    os.rename(mover + "/old/work", mover + "/new/work")
    time.sleep(3)
    with open("../label") as source:
        return source.read()


try:
    with Cluster(image_size=1 << 30) as cluster:
        label = cluster.wait_for_result(cluster.start_child(run_case, cluster))
    print(f"label={label} expected=new")
    status = {"new": 0, "old": 1}.get(label, 2)
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
