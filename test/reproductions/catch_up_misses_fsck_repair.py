#!/usr/bin/env python3
# reproduction: bug=replicas-9 set=long expected=pass
"""A standby whose files were changed while its server was down must have them repaired before it is "in sync".

One inode of the stopped standby's ext4 is damaged, and e2fsck removes that file. It sets no ctime. CONTROL=1 removes the file with unlink.
"""
import os
import time

from deployment import IS_CONTROL, SetupError, read_file, run_command, run_script, try_call, write_file


def main(deployment):
    deployment.file_system = "ext4"
    _, primary, standby = deployment.add_servers(3)
    os.makedirs(primary.disk + "/assets/project")
    write_file(primary.disk + "/assets/project/scene", b"data")
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets"), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/assets/project/scene"
    time.sleep(6)  # Both replicas store their journals.

    standby.stop()
    if IS_CONTROL:
        os.unlink(standby.disk + "/assets/project/scene")
    standby.unmount_disk()
    if not IS_CONTROL:
        run_command("debugfs", "-w", "-R", "clri /assets/project/scene", standby.image)
    if (result := run_command("e2fsck", "-fy", standby.image, check=False)).returncode > 1:
        raise SetupError(result.stdout)
    standby.mount_disk()
    standby.start()
    deployment.run_admin("volume", "wait-sync")
    state = deployment.get_volume_status("assets")["state"]
    primary.stop()
    content = try_call(read_file, path)
    return content != b"data", f"the volume was {state}, and after a failover a read gave {content}"


run_script(main)
