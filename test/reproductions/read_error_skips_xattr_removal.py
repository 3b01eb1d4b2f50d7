#!/usr/bin/python3
# reproduction: bug=disks-3 set=quick expected=pass
"""disks-3: if the standby's disk fails to read a file's xattr block once, the standby skips a removexattr, and stays in sync.

After a switch, the attribute is back. CONTROL=1 fails no read.
"""
import os
import re
import time

from deployment import IS_CONTROL, log, run_command, run_script, write_file
from faulty_disk import FaultyDisk

XATTR_NAME, XATTR_VALUE = "user.approved", b"x" * 500  # too large for the inode, so ext4 stores it in a block


def main(deployment):
    deployment.file_system = "ext4"
    _, primary, standby = deployment.add_servers(3)
    standby.stop()
    disk = FaultyDisk(standby)
    standby.start()
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/data/frame"
    write_file(path, b"data")
    os.setxattr(path, XATTR_NAME, XATTR_VALUE)
    time.sleep(0.5)

    run_command("sync", "-f", standby.disk)
    device = run_command("findmnt", "-no", "SOURCE", "--mountpoint", standby.disk).stdout.strip()
    block = int(re.search(r"File ACL: (\d+)", run_command("debugfs", "-c", "-R", "stat data/frame", standby.image).stdout)[1])
    run_command("fsfreeze", "--freeze", standby.disk)  # It empties the journal, which has references to the block.
    run_command("fsfreeze", "--unfreeze", standby.disk)
    descriptor = os.open(device, os.O_RDONLY)
    os.posix_fadvise(descriptor, block * 4096, 4096, os.POSIX_FADV_DONTNEED)  # It stands for memory pressure.
    os.close(descriptor)
    if not IS_CONTROL:
        disk.fail_reads(block * 4096, block * 4096 + 4096, count=1)
    os.removexattr(path, XATTR_NAME)
    time.sleep(1)
    failed_count, earlier_names = disk.end_failures(), os.listxattr(path)
    deployment.run_admin("volume", "wait-sync")
    log(deployment.run_admin("volume", "compare", "data", check=False).stdout)
    deployment.run_admin("volume", "switch", "data", standby.name)
    names = os.listxattr(path)
    return bool(names), f"{failed_count} reads failed; xattrs before the switch: {earlier_names}; after it: {names}"


run_script(main)
