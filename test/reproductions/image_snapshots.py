"""A storage command for the servers of deployment.py. Like LVM, it freezes the file system and copies its blocks."""
import os

from deployment import wait_until, write_file

COMMAND = """#!/bin/sh -e
case $1 in
create)
    trap 'fsfreeze --unfreeze {disk}' EXIT
    trap 'exit 1' TERM
    fsfreeze --freeze {disk}
    cp --sparse=always {image} {directory}/$2.img
    sleep {freeze_seconds} ;;
mount) mount -o {options} {directory}/$2.img "$3" ;;
delete) rm -f {directory}/$2.img ;;
esac
"""


def install_storage_command(server, freeze_seconds=0):
    os.close(server.open_own_image())
    options = "loop,ro" if server.deployment.file_system == "ext4" else "loop,ro,nouuid,norecovery"
    path = server.config_directory + "/snapshot-command"
    values = {"disk": server.disk, "image": server.image, "directory": server.directory}
    write_file(path, COMMAND.format(options=options, freeze_seconds=freeze_seconds, **values).encode())
    os.chmod(path, 0o755)


def wait_for_snapshot(workstation, volume, name):
    """Return the snapshot's path once workstation lists it. That does not mount it."""
    path = f"{workstation.mountpoint}/.snapshots/{volume}/{name}"
    wait_until(lambda: os.path.isdir(path), f"{workstation.name} lists {path}")
    return path
