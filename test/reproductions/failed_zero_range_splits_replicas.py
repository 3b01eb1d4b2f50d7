#!/usr/bin/python3
# reproduction: bug=disks-5 set=quick expected=pass
"""disks-5: on a full XFS disk, FALLOC_FL_ZERO_RANGE gives ENOSPC and zeroes the range, on the primary only.

The standby stays in sync, so a switch brings the old bytes back. CONTROL=1 leaves the disk with free space.
"""
import os

from deployment import IS_CONTROL, log, read_file, run_command, run_script, write_file

ORIGINAL = b"o" * (3 << 20)


def fill_disk(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    offset, step = 0, 64 << 20
    while step >= 4096:
        try:
            os.posix_fallocate(descriptor, offset, step)
            offset += step
        except OSError:
            step //= 2
    os.close(descriptor)


def main(deployment):
    deployment.file_system, deployment.image_size = "xfs", 512 << 20
    _, primary, standby = deployment.add_servers(3)
    write_file(primary.disk + "/other-data", bytes(8 << 20))  # so that the primary's disk is the first to be full
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    directory = deployment.add_workstation().mountpoint + "/data"
    write_file(directory + "/image", ORIGINAL)
    run_command("sync", "-f", primary.disk)
    if not IS_CONTROL:
        fill_disk(directory + "/filler")
    result = run_command("fallocate", "--zero-range", "--offset", "100", "--length", "900000", directory + "/image", check=False)
    earlier_count = read_file(directory + "/image").count(0)
    deployment.run_admin("volume", "wait-sync")
    log(deployment.run_admin("volume", "compare", "data", check=False).stdout)
    deployment.run_admin("volume", "switch", "data", standby.name)
    count = read_file(directory + "/image").count(0)
    has_bug = count != earlier_count or bool(result.returncode and count)
    return has_bug, f"fallocate: {result.stdout.strip() or 'ok'}; zero bytes before the switch: {earlier_count}; after it: {count}"


run_script(main)
