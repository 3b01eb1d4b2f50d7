#!/usr/bin/env python3
# reproduction: bug=volumes-2 set=long expected=pass
"""After one `volume accept-rollback`, a disk from before that command is served as current.

A snapshot is restored onto a new disk as in the manual, and a client then commits new data. The server restarts with
the former disk mounted. Neither the stored witness nor the connected client stops the volume.
CONTROL=1 mounts a disk that is equally old, but from after `accept-rollback`.
"""
import os

from deployment import IS_CONTROL, SetupError, copy_sparse_file, log, read_file, run_script, try_call, wait_until, write_file


def replace_disk(server, source_image, saved_image):
    server.stop()
    server.unmount_disk()
    os.rename(server.image, saved_image)
    os.rename(source_image, server.image)
    server.mount_disk()


def take_snapshot(server, snapshot_image):
    with server.prepare_freeze() as freeze:
        freeze()
        copy_sparse_file(server.image, snapshot_image)


def main(deployment):
    deployment.image_size = 1 << 30
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    path = deployment.add_workstation().mountpoint + "/data/version"
    snapshot_image, former_image = server.image + ".snapshot", server.image + ".former"
    write_file(path, b"old")
    take_snapshot(server, snapshot_image)
    replace_disk(server, snapshot_image, former_image)
    server.run_nelfs("volume", "accept-rollback", "data")
    server.start()
    wait_until(lambda: read_file(path) == b"old", "the restored volume answers")
    if IS_CONTROL:
        take_snapshot(server, former_image)
    write_file(path, b"new")
    replace_disk(server, former_image, server.image + ".current")
    try:
        server.start()
    except SetupError as error:
        log(str(error)[-300:])
    if "rolled back" in server.read_log():
        return False, "the server refuses the disk"
    answers = [try_call(read_file, path) for _ in range(3)]
    status = deployment.run_admin("status", check=False)
    return b"old" in answers, f"acknowledged=new reads={answers} status_exit_code={status.returncode}"


run_script(main)
