#!/usr/bin/python3
# reproduction: bug=disks-2 set=quick expected=pass
"""disks-2: while the disk cannot read a directory's inode, a mount of that directory lists as empty, with success.

A local disk gives EIO. A working directory behaves like the mount. FILE_SYSTEM selects ext4 or xfs. CONTROL=1 fails no read.
"""
import os

from deployment import IS_CONTROL, run_command, run_script, try_call, write_file
from faulty_disk import FaultyDisk


def main(deployment):
    (server,) = deployment.add_servers(1)
    server.stop()
    disk = FaultyDisk(server)
    location = server.get_location("data", creates=True)
    for index in range(600):  # so that the directory shares no inode block with the state directory
        os.mkdir(f"{server.disk}/data/{index}")
        write_file(f"{server.disk}/data/{index}/file")
    inode = os.stat(server.disk + "/data/300").st_ino
    run_command("sync", "-f", server.disk)
    server.start()
    deployment.run_admin("volume", "add", "data", location)
    mountpoint = deployment.add_workstation("nelfs:/data/300").mountpoint
    os.listdir(mountpoint)

    server.stop()  # A reboot stands for any eviction of the inode from the server's cache.
    server.unmount_disk()
    inode_range = disk.find_inode(inode)
    server.mount_disk()
    if not IS_CONTROL:
        disk.fail_reads(*inode_range)
    server.start()
    names, size = try_call(os.listdir, mountpoint), try_call(os.path.getsize, mountpoint + "/file")
    local_names = try_call(os.listdir, server.disk + "/data/300")
    disk.end_failures()
    return names == [] or size == "ENOENT", f"listing: {names}; size of its file: {size}; listing on the server: {local_names}"


run_script(main)
