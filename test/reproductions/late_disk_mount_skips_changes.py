#!/usr/bin/env python3
# reproduction: bug=operator-8 set=long expected=pass
"""M8, M17, M2, B4: after a standby's disk is mounted late, it is "in sync" without ACL changes, and a failover restores revoked access.

The standby's server starts before its disk is mounted, creates the missing directories below the mountpoint and
catches up there. The disk is mounted 70 s later, and 12 s after that the server is restarted to use it.
Meanwhile an ACL entry was removed. CONTROL=1 stops the server before it mounts the disk.
"""
import os
import struct
import time

from deployment import IS_CONTROL, run_command, run_script, write_file

ACL_NAME, REVOKED_UID = "system.posix_acl_access", 65534


def encode_acl(user_ids):
    no_id = 0xFFFFFFFF
    entries = [(1, 6, no_id), *((2, 4, user_id) for user_id in sorted(user_ids)), (4, 0, no_id), (16, 4, no_id), (32, 0, no_id)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def read_as_revoked_user(path):
    return (
        run_command("setpriv", "--reuid", str(REVOKED_UID), "--regid", str(REVOKED_UID), "--clear-groups", "cat", path, check=False)
        .stdout.split(": ")[-1]
        .strip()
    )


def main(deployment):
    _, primary, standby = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/assets/contract"
    write_file(path, b"confidential")
    os.setxattr(path, ACL_NAME, encode_acl([1234, REVOKED_UID]))
    time.sleep(1)

    standby.stop()
    standby.unmount_disk()
    root_image = standby.directory + "/root.img"  # Stands for the root file system below the mountpoint.
    with open(root_image, "wb") as image:
        image.truncate(1 << 30)
    run_command("mkfs." + deployment.file_system, "-q", root_image)
    run_command("mount", "-o", "loop", root_image, standby.disk)
    standby.start()
    deployment.run_admin("volume", "wait-sync")
    os.setxattr(path, ACL_NAME, encode_acl([1234]))
    before = read_as_revoked_user(path)
    time.sleep(70)
    if IS_CONTROL:
        standby.stop()
    standby.mount_disk()
    time.sleep(12)
    standby.stop()
    standby.start()
    deployment.run_admin("volume", "wait-sync")
    state = deployment.get_volume_status("assets")["state"]
    comparison = deployment.run_admin("volume", "compare", "assets", check=False).stdout.splitlines()[0]
    primary.stop()
    after = read_as_revoked_user(path)
    return (
        after != before,
        f"the volume is {state}; compare says {comparison!r}; the revoked user reads {before!r} before the failover and {after!r} after it",
    )


run_script(main)
