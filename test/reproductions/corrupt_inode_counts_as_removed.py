#!/usr/bin/python3
# reproduction: bug=checksum-1 set=quick expected=pass
"""checksum-1: a mount of an ext4 directory whose inode has a wrong checksum lists as empty, with success.

A local disk gives EBADMSG. CONTROL=1 damages nothing.
"""
import os

from deployment import IS_CONTROL, run_script, try_call, write_file
from faulty_disk import FaultyDisk

ACCESS_TIME_OFFSET = 8  # in struct ext4_inode


def main(deployment):
    (server,) = deployment.add_servers(1)
    server.stop()
    disk = FaultyDisk(server)
    location = server.get_location("data", creates=True)
    os.mkdir(server.disk + "/data/directory")
    write_file(server.disk + "/data/directory/file")
    inode = os.stat(server.disk + "/data/directory").st_ino
    server.start()
    deployment.run_admin("volume", "add", "data", location)
    mountpoint = deployment.add_workstation("nelfs:/data/directory").mountpoint
    os.listdir(mountpoint)

    server.stop()
    server.unmount_disk()
    inode_start, _ = disk.find_inode(inode)
    if not IS_CONTROL:
        with open(server.image, "r+b", buffering=0) as image:
            os.pwrite(image.fileno(), b"\xff\xff\xff\xff", inode_start + ACCESS_TIME_OFFSET)
    server.mount_disk()
    server.start()
    names, local_names = try_call(os.listdir, mountpoint), try_call(os.listdir, server.disk + "/data/directory")
    return names == [], f"listing: {names}; listing on the server: {local_names}"


run_script(main)
