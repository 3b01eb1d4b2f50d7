#!/usr/bin/env python3
# reproduction: bug=volumes-7 set=long expected=pass
"""A server that refuses a rolled-back disk serves it after 4,096 attempts, without `volume accept-rollback`.

A running server makes an attempt every 8 s, so that takes 9 hours. This script restarts it instead, and takes some minutes.
A client that has seen the lost write stays mounted. CONTROL=1 makes only 20 attempts.
"""
import os
import signal
import subprocess
import time

from deployment import IS_CONTROL, copy_sparse_file, log, read_file, run_script, try_call, write_file

MAX_START_COUNT = 20 if IS_CONTROL else 4200


def start_server(server):
    """Return whether the server has opened the volume."""
    with open(server.log_path, "ab") as output, open(server.log_path, "rb") as source:
        source.seek(0, os.SEEK_END)
        server.process = subprocess.Popen([server.deployment.binary, "server"], env=server.environment, stdout=output, stderr=output)
        text, deadline = b"", time.monotonic() + 5
        while b"rolled back" not in (text := text + source.read()):
            if time.monotonic() > deadline:
                return True
            time.sleep(0.001)
    return False


def main(deployment):
    deployment.image_size = 1 << 30
    _, server = deployment.add_servers(2)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    path = deployment.add_workstation().mountpoint + "/data/version"
    write_file(path, b"old")
    with server.prepare_freeze() as freeze:
        freeze()
        copy_sparse_file(server.image, server.image + ".snapshot")
    write_file(path, b"new")
    server.stop()
    server.unmount_disk()
    os.rename(server.image + ".snapshot", server.image)
    server.mount_disk()
    for start_count in range(1, MAX_START_COUNT + 1):
        if start_server(server):
            break
        if start_count % 500 == 1:
            log(f"start {start_count} has refused the disk")
        server.stop(signal.SIGKILL)
    else:
        return False, f"the disk is refused at each of {start_count} starts"
    time.sleep(3)
    answers = [try_call(read_file, path) for _ in range(3)]
    status = deployment.run_admin("status", check=False)
    return b"old" in answers, f"start_count={start_count} acknowledged=new reads={answers} status_exit_code={status.returncode}"


run_script(main, timeout=1500)
