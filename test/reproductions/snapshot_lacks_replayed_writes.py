#!/usr/bin/env python3
# reproduction: bug=checks-1 set=long expected=pass
"""A snapshot must have every write that had returned, also if its writer has yet to replay it after a crash of the server.

The server is killed directly after the appends, which are therefore deferred. The mount is paused for the first 3 s of the snapshot.
"""
import os
import signal
import threading

from deployment import SetupError, read_file, run_script
from image_snapshots import install_storage_command, wait_for_snapshot


def main(deployment):
    deployment.image_size = 400 << 20
    (server,) = deployment.add_servers(1)
    install_storage_command(server)
    deployment.run_admin("volume", "add", "show", server.get_location("show", creates=True))
    workstation = deployment.add_workstation()
    path = workstation.mountpoint + "/show/log"

    if (writer_pid := os.fork()) == 0:  # Children of the parent would close the descriptor, which waits for the server.
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        for _ in range(20):
            os.write(descriptor, b"0123456789")
        os.kill(server.process.pid, signal.SIGKILL)
        os.close(descriptor)
        os._exit(0)
    server.process.wait(60)
    workstation.process.send_signal(signal.SIGSTOP)
    server.start()
    threading.Timer(3, workstation.process.send_signal, [signal.SIGCONT]).start()
    deployment.run_admin("snapshot", "create", "show", "first")
    if os.waitpid(writer_pid, 0)[1]:
        raise SetupError("the writer has failed")

    snapshot_size, volume_size = len(read_file(wait_for_snapshot(workstation, "show", "first") + "/log")), len(read_file(path))
    return (snapshot_size, volume_size) != (200, 200), f"snapshot_size={snapshot_size} volume_size={volume_size}"


run_script(main)
