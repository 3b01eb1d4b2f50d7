#!/usr/bin/env python3
# reproduction: bug=13-6a set=quick expected=pass
"""`volume remove` succeeds although closing the volume failed, and the tree lacks acknowledged calls.

Follows "Move back to NFS" of docs/guide/deployment.md. The disk fails just before `volume remove`. CONTROL=1 fails it just after.
"""
import signal

from deployment import IS_CONTROL, read_file, run_script, try_call, write_file

FILE_COUNT = 50


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "home", server.get_location("home", creates=True))
    workstation = deployment.add_workstation()
    for index in range(FILE_COUNT):
        write_file(f"{workstation.mountpoint}/home/{index}", b"text")
    workstation.stop()
    state = deployment.get_volume_status("home")["state"]
    if not IS_CONTROL:
        server.fail_disk()
    exit_code = deployment.run_admin("volume", "remove", "home", check=False).returncode
    if IS_CONTROL:
        server.fail_disk()
    server.stop(signal.SIGKILL)
    server.unmount_disk()
    server.mount_disk()
    intact_count = sum(try_call(read_file, f"{server.disk}/home/{index}") == b"text" for index in range(FILE_COUNT))
    return exit_code == 0 and intact_count < FILE_COUNT, (
        f"status said {state}, volume remove exited with {exit_code}, and the tree has {intact_count} of {FILE_COUNT} closed files"
    )


run_script(main)
