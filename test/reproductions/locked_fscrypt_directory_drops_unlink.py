#!/usr/bin/python3
# reproduction: bug=disks-9 set=quick expected=pass
"""disks-9: if the server starts after a power loss before an fscrypt directory is unlocked, recovery silently drops its unlinks.

CONTROL=1 adds the key before the server starts.
"""
import fcntl
import os
import signal
import struct
import time

from deployment import IS_CONTROL, log, run_command, run_script, write_file

FS_IOC_ADD_ENCRYPTION_KEY, FS_IOC_SET_ENCRYPTION_POLICY, KEY_SPEC_TYPE_IDENTIFIER = 0xC0506617, 0x800C6613, 2


def add_key(directory):
    """Return the key's identifier."""
    argument = bytearray(struct.pack("II32sII32x", KEY_SPEC_TYPE_IDENTIFIER, 0, b"", 64, 0) + bytes(range(64)))
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_ADD_ENCRYPTION_KEY, argument)
    os.close(descriptor)
    return bytes(argument[8:24])


def main(deployment):
    deployment.file_system = "ext4"
    (server,) = deployment.add_servers(1)
    server.stop()
    server.unmount_disk()
    run_command("tune2fs", "-O", "encrypt", server.image)
    server.mount_disk()
    location = server.get_location("data", creates=True)
    descriptor = os.open(server.disk + "/data", os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SET_ENCRYPTION_POLICY, struct.pack("4B4x16s", 2, 1, 4, 0, add_key(server.disk)))
    os.close(descriptor)
    write_file(server.disk + "/data/build.lock")
    run_command("sync", "-f", server.disk)
    server.start()
    deployment.run_admin("volume", "add", "data", location)
    directory = deployment.add_workstation().mountpoint + "/data"

    os.unlink(directory + "/build.lock")
    time.sleep(0.2)
    server.fail_disk()  # with the next three lines, a power loss
    server.stop(signal.SIGKILL)
    server.unmount_disk()
    server.mount_disk()
    if IS_CONTROL:
        add_key(server.disk)
    server.start()
    log(*[line[:300] for line in server.read_log().splitlines() if "level=INFO" not in line or "recovered" in line][-1:])
    add_key(server.disk)
    names = os.listdir(directory)
    return bool(names), f"names after the unlink and the recovery: {names}"


run_script(main)
