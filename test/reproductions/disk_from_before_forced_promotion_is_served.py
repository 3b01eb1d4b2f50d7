#!/usr/bin/env python3
# reproduction: bug=restores-9 set=long expected=pass
"""After `volume force-primary`, that server's disk from before the mirroring is served as current, to a client that saw more.

CONTROL=1 leaves out the fault and the forced promotion.
"""
import os
import signal
import time

from deployment import IS_CONTROL, copy_sparse_file, read_file, run_script, try_call, wait_until, write_file


def main(deployment):
    deployment.image_size = 1 << 30
    _, server, other = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    path = deployment.add_workstation().mountpoint + "/data/version"
    write_file(path, b"old")
    with server.prepare_freeze() as freeze:
        freeze()
        copy_sparse_file(server.image, server.image + ".snapshot")
    deployment.run_admin("volume", "add-replica", "data", other.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    if not IS_CONTROL:
        server.stop()
        write_file(path, b"lost")
        other.stop(signal.SIGKILL)
        server.start()
        arguments = ("volume", "force-primary", "data", server.name, "--accept-data-loss")
        wait_until(lambda: not deployment.run_admin(*arguments, check=False).returncode, "force-primary succeeds")
    deployment.run_admin("volume", "remove-replica", "data", other.name)
    write_file(path, b"new")
    server.stop()
    server.unmount_disk()
    os.rename(server.image + ".snapshot", server.image)
    server.mount_disk()
    server.start()
    time.sleep(2)
    if "rolled back" in server.read_log():
        return False, "the server refuses the disk"
    answers = [try_call(read_file, path) for _ in range(3)]
    return b"old" in answers, f"acknowledged=new reads={answers} state={deployment.get_volume_status('data')['state']}"


run_script(main)
