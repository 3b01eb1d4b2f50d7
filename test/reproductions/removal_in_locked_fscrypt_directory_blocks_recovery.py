#!/usr/bin/python3
# reproduction: bug=restores-3 set=long expected=pass
"""A removal needs no fscrypt key, but its redo demands one, so a power loss during `rm -r` keeps the whole volume down.

If the key is then added, the redo looks the encoded name up in the unlocked directory, and drops the unlink.
CONTROL=1 waits for the tree's sync before the power loss.
"""
import fcntl
import os
import signal
import struct
import time

from deployment import IS_CONTROL, log, run_command, run_script, try_call, write_file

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
    os.mkdir(server.disk + "/data/locked")
    descriptor = os.open(server.disk + "/data/locked", os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SET_ENCRYPTION_POLICY, struct.pack("4B4x16s", 2, 1, 4, 0, add_key(server.disk)))
    os.close(descriptor)
    write_file(server.disk + "/data/locked/file")
    server.unmount_disk()  # This removes the key.
    server.mount_disk()
    server.start()
    deployment.run_admin("volume", "add", "data", location)
    directory = deployment.add_workstation().mountpoint + "/data/locked"

    (encoded_name,) = os.listdir(directory)
    os.unlink(f"{directory}/{encoded_name}")
    time.sleep(7 if IS_CONTROL else 0.2)
    server.fail_disk()  # with the next three lines, a power loss
    server.stop(signal.SIGKILL)
    server.unmount_disk()
    server.mount_disk()
    server.start()
    log(*[line[:600] for line in server.read_log().splitlines() if "level=INFO" not in line or "recovered" in line][-1:])
    names_without_key = try_call(os.listdir, directory)
    add_key(server.disk)
    time.sleep(10)
    names_with_key = try_call(os.listdir, directory)
    return bool(names_without_key or names_with_key), f"names after the unlink: without_key={names_without_key} with_key={names_with_key}"


run_script(main)
