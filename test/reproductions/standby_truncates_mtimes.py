#!/usr/bin/python3
# reproduction: bug=disks-8 set=quick expected=pass
"""disks-8: a standby whose XFS lacks bigtime is accepted as in sync, so a switch changes mtimes after 2038.

CONTROL=1 formats both disks alike.
"""
import os
import time

from deployment import IS_CONTROL, run_command, run_script, write_file


def main(deployment):
    deployment.file_system = "xfs"
    _, primary, standby = deployment.add_servers(3)
    if not IS_CONTROL:
        standby.stop()
        standby.unmount_disk()
        run_command("mkfs.xfs", "-q", "-f", "-m", "bigtime=0", standby.image)
        standby.mount_disk()
        standby.start()
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync", timeout=30)
    directory = deployment.add_workstation().mountpoint + "/data"
    paths = [directory + "/recent", directory + "/future"]
    for path in paths:
        write_file(path)
    os.utime(paths[1], (4_000_000_000, 4_000_000_000))
    time.sleep(1)
    earlier = [os.stat(path).st_mtime_ns for path in paths]
    deployment.run_admin("volume", "switch", "data", standby.name)
    later = [os.stat(path).st_mtime_ns for path in paths]
    return earlier != later, f"mtimes before the switch: {earlier}; after it: {later}"


run_script(main)
