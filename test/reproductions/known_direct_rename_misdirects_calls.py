#!/usr/bin/env python3
# reproduction: bug=13-5 set=quick expected=pass
"""After `mv shot shot.old; mkdir shot` in the export, clients keep using shot.old, and status reports nothing.

CONTROL=1 makes the same change through a mount.
"""
import os

from deployment import IS_CONTROL, read_file, run_script, try_call, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    mounted, export = deployment.add_workstation().mountpoint + "/projects", server.disk + "/projects"
    os.makedirs(mounted + "/show/shot")
    write_file(mounted + "/show/shot/scene", b"old")
    for _ in range(5):
        read_file(mounted + "/show/shot/scene")
    changed = deployment.add_workstation().mountpoint + "/projects" if IS_CONTROL else export
    os.rename(changed + "/show/shot", changed + "/show/shot.old")
    os.mkdir(changed + "/show/shot")
    write_file(changed + "/show/shot/scene", b"new")
    content = try_call(read_file, mounted + "/show/shot/scene")
    try_call(write_file, mounted + "/show/shot/output", b"pixels")
    created_in = [name for name in ("shot", "shot.old") if os.path.exists(f"{export}/show/{name}/output")]
    return (content, created_in) != (b"new", ["shot"]), (
        f"shot/scene reads {content!r}, shot/output was created in {created_in}, and status exits with {deployment.run_admin('status', check=False).returncode}"
    )


run_script(main)
