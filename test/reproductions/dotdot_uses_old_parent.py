#!/usr/bin/python3
# reproduction: bug=journal-16 set=quick expected=parent of the created file: .*'old'
"""Row 16 of part 3: after another mount moves a directory, "../output" from its descriptor is created in the old parent.

The descriptor is O_PATH, or was opened less than 1 s before the move. CONTROL=1 opens it O_RDONLY 2.5 s before.
"""
import os
import sys
import time
import traceback

from harness import Cluster, get_option


def find_output_parent(cluster, name, flags, age):
    for directory in (f"{name}/old/job", f"{name}/new"):
        os.makedirs(cluster.get_path(0, directory))
    descriptor = os.open(cluster.get_path(1, f"{name}/old/job"), flags)
    time.sleep(age)
    os.rename(cluster.get_path(0, f"{name}/old/job"), cluster.get_path(0, f"{name}/new/job"))
    os.close(os.open("../output", os.O_CREAT | os.O_WRONLY, dir_fd=descriptor))
    os.close(descriptor)
    return "new" if os.path.exists(cluster.get_path(0, f"{name}/new/output")) else "old"


cases = {"watched": (os.O_RDONLY, 2.5)} if get_option("CONTROL", 0) else {"o_path": (os.O_PATH, 2.5), "just_opened": (os.O_RDONLY, 0)}
try:
    with Cluster(2) as cluster:
        parents = {name: find_output_parent(cluster, name, *case) for name, case in cases.items()}
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"parent of the created file: {parents}, expected 'new'")
sys.exit(int("old" in parents.values()))
