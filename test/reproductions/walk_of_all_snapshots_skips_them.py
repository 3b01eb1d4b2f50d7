#!/usr/bin/env python3
# reproduction: bug=checks-13 set=long expected=pass
"""A walk that starts at the list of a volume's snapshots must find their files. os.fwalk compares each stat with a later fstat."""
import os

from deployment import run_script, wait_until, write_file
from image_snapshots import install_storage_command


def main(deployment):
    deployment.image_size = 400 << 20
    (server,) = deployment.add_servers(1)
    install_storage_command(server)
    deployment.run_admin("volume", "add", "show", server.get_location("show", creates=True))
    workstation = deployment.add_workstation()
    write_file(workstation.mountpoint + "/show/scene", b"data")
    deployment.run_admin("snapshot", "create", "show", "first")
    path = workstation.mountpoint + "/.snapshots/show"
    wait_until(lambda: os.listdir(path), "the snapshot is listed")

    file_names = [name for _, _, names, _ in os.fwalk(path) for name in names]
    return file_names != ["scene"], f"file_names={file_names}"


run_script(main)
