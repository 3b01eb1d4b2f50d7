#!/usr/bin/env python3
# reproduction: bug=operator-20 set=long expected=pass
"""R5: the documented restore of a mirrored volume, run as a script, leaves the volume unavailable at its last step.

remove-replica, stop, restore, accept-rollback, start and add-replica, as in "Restore a snapshot" of docs/guide/deployment.md.
CONTROL=1 waits 3 s after remove-replica.
"""
import os
import time

from deployment import IS_CONTROL, copy_sparse_file, read_file, run_script, try_call, wait_until, write_file


def main(deployment):
    _, primary, standby = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    path, snapshot = deployment.add_workstation().mountpoint + "/assets/frame", primary.directory + "/snapshot.img"
    write_file(path, b"pixels")
    with primary.prepare_freeze() as freeze:
        freeze()
        copy_sparse_file(primary.image, snapshot)
    deployment.run_admin("volume", "wait-sync")

    deployment.run_admin("volume", "remove-replica", "assets", standby.name)
    time.sleep(3 if IS_CONTROL else 0.2)
    primary.stop()
    primary.unmount_disk()
    os.rename(snapshot, primary.image)
    primary.mount_disk()
    primary.run_nelfs("volume", "accept-rollback", "assets")
    primary.start()
    wait_until(lambda: read_file(path) == b"pixels", "the restored volume answers")
    deployment.run_admin("volume", "add-replica", "assets", standby.get_location("assets2"))
    time.sleep(3)
    content, status = try_call(read_file, path), deployment.get_volume_status("assets")
    return (
        content != b"pixels",
        f"after add-replica a read gives {content!r}, and the volume is {status['state']}: {status['replicas'][0].get('error')}",
    )


run_script(main)
