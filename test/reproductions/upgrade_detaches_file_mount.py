#!/usr/bin/env python3
# reproduction: bug=upgrade-2 set=release expected=pass
"""A local file is bind-mounted over a file of a volume, as containers do. After `nelfs upgrade` from the new binary to
itself, another client renames the covered file. A write to the new name then reaches the volume, and the mount is gone.

CONTROL=1 leaves the upgrade out. FROM_RELEASE=1 starts with the release's mount. KIND=directory covers a directory.
"""
import os
import time
import upgrade_from_release
from deployment import IS_CONTROL, read_file, run_command, try_call, write_file


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    other = cluster.add_workstation()
    cluster.binary = cluster.old_binary if os.environ.get("FROM_RELEASE") == "1" else cluster.new_binary
    workstation = cluster.add_workstation()
    cluster.binary = cluster.new_binary
    root, other_root, local_path = workstation.mountpoint + "/plain", other.mountpoint + "/plain", cluster.directory + "/local"
    suffix = "/file" if os.environ.get("KIND") == "directory" else ""
    for path, data in ((other_root + "/old", b"shared"), (local_path, b"local")):
        if suffix:
            os.mkdir(path)
        write_file(path + suffix, data)
    run_command("mount", "--bind", local_path, root + "/old")
    time.sleep(4)
    if not IS_CONTROL:
        cluster.upgrade_mount(workstation)
    time.sleep(float(os.environ.get("DELAY_SECONDS", 3)))
    os.rename(other_root + "/old", other_root + "/new")
    old_content = try_call(read_file, root + "/old" + suffix)
    write_result = try_call(write_file, root + "/new" + suffix, b"overwritten")
    is_mounted = any(mountpoint.startswith(root + "/") for mountpoint, _, _ in upgrade_from_release.list_mounts())
    shared_content = read_file(other_root + "/new" + suffix)
    return not is_mounted or shared_content != b"shared", (
        f"old name: {old_content}; write to the new name: {write_result or 'succeeded'}; still mounted: {is_mounted}; the volume's file: {shared_content}"
    )


upgrade_from_release.run_reproduction(main)
