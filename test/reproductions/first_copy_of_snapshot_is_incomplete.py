#!/usr/bin/env python3
# reproduction: bug=checks-2 set=long expected=pass
"""`cp -ax` of a snapshot that is not mounted yet must restore its files. CONTROL=1 lists the snapshot first."""
import os

from deployment import IS_CONTROL, read_file, run_command, run_script, try_call, write_file
from image_snapshots import install_storage_command, wait_for_snapshot


def main(deployment):
    deployment.image_size = 400 << 20
    (server,) = deployment.add_servers(1)
    install_storage_command(server)
    deployment.run_admin("volume", "add", "show", server.get_location("show", creates=True))
    workstation = deployment.add_workstation()
    os.mkdir(workstation.mountpoint + "/show/shots")
    write_file(workstation.mountpoint + "/show/shots/scene", b"data")
    deployment.run_admin("snapshot", "create", "show", "first")
    snapshot = wait_for_snapshot(workstation, "show", "first")
    if IS_CONTROL:
        os.listdir(snapshot)

    run_command("cp", "-ax", snapshot, deployment.directory + "/restored")
    content = try_call(read_file, deployment.directory + "/restored/shots/scene")
    return content != b"data", f"cp exited with 0, restored={content}"


run_script(main)
