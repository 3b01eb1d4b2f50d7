#!/usr/bin/python3
# reproduction: bug=disks-1 set=quick expected=pass
"""disks-1: if the disk fails to read a file's inode during recovery, the server takes the file for deleted, and drops its fsynced writes.

The reads fail only while the server starts. FILE_SYSTEM selects ext4 or xfs. CONTROL=1 fails no read.
"""
import os
import signal
import time

from deployment import IS_CONTROL, log, read_file, run_command, run_script, try_call, write_file
from faulty_disk import FaultyDisk


def main(deployment):
    (server,) = deployment.add_servers(1)
    server.stop()
    disk = FaultyDisk(server)
    location = server.get_location("data", creates=True)
    os.mkdir(server.disk + "/data/project")
    for index in range(2000):  # so that the file shares no inode block with the state directory
        write_file(f"{server.disk}/data/project/{index}", b"old" * 100 if index == 1000 else b"")
    inode = os.stat(server.disk + "/data/project/1000").st_ino
    run_command("sync", "-f", server.disk)
    server.start()
    deployment.run_admin("volume", "add", "data", location)
    path = deployment.add_workstation().mountpoint + "/data/project/1000"

    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"new" * 200)
    os.fsync(descriptor)
    os.close(descriptor)
    time.sleep(0.2)
    server.fail_disk()  # with the next three lines, a power loss
    server.stop(signal.SIGKILL)
    server.unmount_disk()
    inode_range = disk.find_inode(inode)
    server.mount_disk()
    server.unmount_disk()  # the journal's replay has cached the inode's block
    server.mount_disk()

    if not IS_CONTROL:
        disk.fail_reads(*inode_range)
    server.start()
    time.sleep(1)
    failed_count = disk.end_failures()
    log(*[line[:250] for line in server.read_log().splitlines() if "level=INFO" not in line or "recovered" in line][-3:])
    server.stop()
    server.start()
    content = try_call(read_file, path)
    log(deployment.run_admin("status", check=False).stdout)
    return content != b"new" * 200, f"{failed_count} reads failed; expected 600 bytes of 'new', and read {len(content)}: {content[:9]!r}"


run_script(main)
