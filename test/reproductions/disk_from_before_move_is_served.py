#!/usr/bin/env python3
# reproduction: bug=records-4 set=long expected=pass
"""A disk from before `volume move` away and back is served as current, although the server's witness disproves it.

The workstation that wrote the new data is stopped, and a new one reads. CONTROL=1 leaves the moves out.
"""
import os
import shutil

from deployment import IS_CONTROL, SetupError, copy_sparse_file, log, read_file, run_script, try_call, write_file


def main(deployment):
    deployment.image_size = 1 << 30
    other, server = deployment.add_servers(3)[1:]
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    writer, snapshot_image = deployment.add_workstation(), server.image + ".snapshot"
    write_file(writer.mountpoint + "/data/version", b"old")
    with server.prepare_freeze() as freeze:
        freeze()
        copy_sparse_file(server.image, snapshot_image)
    if not IS_CONTROL:
        deployment.run_admin("volume", "move", "data", other.get_location("data"))
        for name in ("data", "data.nelfs"):  # the move's stale source
            shutil.rmtree(f"{server.disk}/{name}")
        deployment.run_admin("volume", "move", "data", server.get_location("data"))
    write_file(writer.mountpoint + "/data/version", b"new")
    writer.stop()
    server.stop()
    server.unmount_disk()
    os.rename(snapshot_image, server.image)
    server.mount_disk()
    try:
        server.start()
    except SetupError as error:
        log(str(error)[-300:])
    if "rolled back" in server.read_log():
        return False, "the server refuses the disk"
    answer = try_call(read_file, deployment.add_workstation().mountpoint + "/data/version")
    return answer == b"old", f"acknowledged=new read={answer} state={deployment.get_volume_status('data')['state']}"


run_script(main)
