#!/usr/bin/env python3
# reproduction: bug=operator-21 set=quick expected=pass
"""O10, L3: after an eviction, fsync succeeds on a descriptor whose lock is lost, also after a write on it gave EIO.

CONTROL=1 leaves the eviction out.
"""
import fcntl
import os
import time

from deployment import IS_CONTROL, run_script, try_call


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    workstation = deployment.add_workstation()
    descriptor = os.open(workstation.mountpoint + "/projects/locked", os.O_CREAT | os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"data")
    time.sleep(0.2)
    if not IS_CONTROL:
        deployment.run_admin("evict", workstation.name, "--force")
    time.sleep(2)
    written, synced = try_call(os.write, descriptor, b"more"), try_call(os.fsync, descriptor) or "success"
    return written == "EIO" and synced == "success", f"write gives {written}, and fsync gives {synced}"


run_script(main)
