#!/usr/bin/env python3
# reproduction: bug=commands-2 set=long expected=pass
"""commands-2, L11: after a volume got another path while a program used it, a restarted mount does not end its predecessor's session.

The volume is removed and added again at another path with --keep-state. The program leaves the old path. Later the
mount is killed while a program holds a flock, and is started again. CONTROL=1 has no program in the old path.
"""
import fcntl
import os
import signal
import time

from deployment import IS_CONTROL, run_script, try_call, wait_until, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    workstation = deployment.add_workstation()
    write_file(workstation.mountpoint + "/projects/lock")
    old_descriptors = [] if IS_CONTROL else [os.open(workstation.mountpoint + "/projects", os.O_RDONLY)]
    deployment.run_admin("volume", "remove", "projects")
    time.sleep(3)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects"), "--keep-state", "--path", "/shows")
    time.sleep(3)
    for descriptor in old_descriptors:
        os.close(descriptor)
    wait_until(lambda: os.listdir(workstation.mountpoint) == ["shows"], "only the new path is mounted")
    path = workstation.mountpoint + "/shows/lock"
    descriptor = os.open(path, os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    workstation.stop(signal.SIGKILL)
    try_call(os.close, descriptor)
    workstation.start()
    descriptor, start = os.open(path, os.O_RDWR), time.monotonic()
    wait_until(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) is None, "the lock is free", timeout=90)
    seconds = time.monotonic() - start
    os.close(descriptor)
    return seconds > 10, f"the killed mount's flock ended {seconds:.1f} s after the new mount had connected"


run_script(main)
