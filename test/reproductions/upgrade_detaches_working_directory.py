#!/usr/bin/env python3
# reproduction: bug=upgrade-3 set=release expected=pass
"""A job runs in active/shot/work. After `nelfs upgrade`, a process on that mount calls mkdir on active/shot (EEXIST),
and another client moves the shot to done/. The job's getcwd and ".." then keep the old location.

CONTROL=1 leaves the upgrade out. FROM_RELEASE=1 starts with the release's mount.
"""
import os
import time
import upgrade_from_release
from deployment import IS_CONTROL, try_call, write_file


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    other = cluster.add_workstation()
    cluster.binary = cluster.old_binary if os.environ.get("FROM_RELEASE") == "1" else cluster.new_binary
    workstation = cluster.add_workstation()
    cluster.binary = cluster.new_binary
    root, other_root = workstation.mountpoint + "/plain", other.mountpoint + "/plain"
    os.makedirs(root + "/active/shot/work")
    os.mkdir(root + "/done")
    os.chdir(root + "/active/shot/work")
    if not IS_CONTROL:
        cluster.upgrade_mount(workstation)
    time.sleep(2)
    try_call(os.mkdir, root + "/active/shot")
    os.rename(other_root + "/active/shot", other_root + "/done/shot")
    time.sleep(3)
    working_directory = try_call(os.getcwd).removeprefix(root)
    write_result = try_call(write_file, "../../result")
    parents = [name for name in ("active", "done") if "result" in os.listdir(f"{other_root}/{name}")]
    return (working_directory, parents) != ("/done/shot/work", ["done"]), (
        f"3 s after the move to /done, getcwd gives {working_directory}, and ../../result is created in {write_result or parents}"
    )


upgrade_from_release.run_reproduction(main)
