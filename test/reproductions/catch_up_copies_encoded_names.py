#!/usr/bin/python3
# reproduction: bug=restores-4 set=long expected=pass
"""A catch-up from a primary whose fscrypt directory is still locked renames the standby's files to their encoded names.

Both servers restart, and the primary gets its key a few seconds later. The standby counts as in sync, and a
switch then loses every name in that directory. CONTROL=1 adds the key before the primary starts.
"""
import fcntl
import os
import struct
import time

from deployment import IS_CONTROL, log, read_file, run_command, run_script, try_call, write_file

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
    _, primary, standby = deployment.add_servers(3)
    primary.stop()
    primary.unmount_disk()
    run_command("tune2fs", "-O", "encrypt", primary.image)
    primary.mount_disk()
    location = primary.get_location("data", creates=True)
    os.mkdir(primary.disk + "/data/private")
    descriptor = os.open(primary.disk + "/data/private", os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SET_ENCRYPTION_POLICY, struct.pack("4B4x16s", 2, 1, 4, 0, add_key(primary.disk)))
    os.close(descriptor)
    primary.start()
    deployment.run_admin("volume", "add", "data", location, standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    directory = deployment.add_workstation().mountpoint + "/data/private"
    write_file(directory + "/contract", b"text")
    time.sleep(80)  # A catch-up skips the data of a file that is this old.

    standby.stop()
    time.sleep(2)
    primary.stop()
    primary.unmount_disk()  # This removes the key.
    primary.mount_disk()
    if IS_CONTROL:
        add_key(primary.disk)
    primary.start()
    standby.start()
    time.sleep(10)
    add_key(primary.disk)
    deployment.run_admin("volume", "wait-sync", timeout=40)
    names_before = os.listdir(directory)
    log(*[line[:400] for line in standby.read_log().splitlines() if "level=INFO" not in line][-2:])
    deployment.run_admin("volume", "switch", "data", standby.name)
    names, content = os.listdir(directory), try_call(read_file, directory + "/contract")
    return names != ["contract"] or content != b"text", f"before the switch: {names_before}; after it: {names}, read={content!r}"


run_script(main)
