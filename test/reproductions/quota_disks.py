"""Disks with quotas for the servers of deployment.py. They need a kernel of scripts/with-kernel."""
import fcntl
import os
import struct

from deployment import run_command, write_file

FS_IOC_FSGETXATTR = 0x801C581F


def enable_quotas(server):
    server.unmount_disk()
    if server.deployment.file_system == "ext4":
        run_command("tune2fs", "-O", "project", "-Q", "usrquota,prjquota", server.image)
    run_command("mount", "-o", "loop,usrquota,prjquota", server.image, server.disk)


def create_large_directory(path):
    """Create a directory whose batch of `nelfs quota set` takes about a second in the emulator."""
    os.mkdir(path)
    for index in range(1500):
        write_file(f"{path}/{index}")


def read_project(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return struct.unpack("5I8x", fcntl.ioctl(descriptor, FS_IOC_FSGETXATTR, bytes(28)))[3]
    finally:
        os.close(descriptor)
