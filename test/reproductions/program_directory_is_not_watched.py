#!/usr/bin/env python3
# reproduction: bug=builds-6 set=long expected=pass
"""builds-6: /proc/PID/exe never follows a move of the program's directory, although that comes 4 s after its start.

TRIGGER=upgrade: `nelfs upgrade` runs in the program's first 2 s. TRIGGER=link: another hard link of the binary, in another
directory, is looked up in that time, as with releases that `cp -al` has made. CONTROL=1 does neither.
"""
import os
import shutil
import subprocess
import time

from deployment import IS_CONTROL, run_script

TRIGGER = os.environ.get("TRIGGER", "link")


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    runner, mover = deployment.add_workstation(), deployment.add_workstation()
    root, remote_root = runner.mountpoint + "/projects", mover.mountpoint + "/projects"
    for name in ("current", "other"):
        os.mkdir(f"{remote_root}/{name}")
    shutil.copy(shutil.which("sleep"), remote_root + "/current/sleep")
    os.link(remote_root + "/current/sleep", remote_root + "/other/sleep")
    program = subprocess.Popen([root + "/current/sleep", "60"])
    if not IS_CONTROL and TRIGGER == "upgrade":
        runner.run_nelfs("upgrade", runner.mountpoint)
    elif not IS_CONTROL:
        os.stat(root + "/other/sleep")
    time.sleep(4)
    os.rename(remote_root + "/current", remote_root + "/previous")
    time.sleep(1)
    path = os.readlink(f"/proc/{program.pid}/exe")
    program.kill()
    program.wait()
    return path != root + "/previous/sleep", f"/proc/PID/exe is {os.path.relpath(path, root)} after the move to previous/"


run_script(main)
