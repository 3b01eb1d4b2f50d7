#!/usr/bin/python3
# reproduction: bug=disks-6 set=long expected=pass
"""disks-6: after one read error on the primary, ftruncate gives EIO and cuts the file there, but not on the in-sync standby.

The program then appends a record and calls fsync. After a switch, the file has its old size and tail again. CONTROL=1 fails no read.
"""
import os
import time

from deployment import IS_CONTROL, log, read_file, run_command, run_script, try_call, write_file
from faulty_disk import FaultyDisk


def main(deployment):
    deployment.file_system = "ext4"
    _, primary, standby = deployment.add_servers(3)
    primary.stop()
    disk = FaultyDisk(primary)
    primary.start()
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/data/log"
    write_file(path, b"o" * 100000)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    run_command("sync", "-f", primary.disk)
    backing = os.open(primary.disk + "/data/log", os.O_RDONLY)
    os.posix_fadvise(backing, 0, 0, os.POSIX_FADV_DONTNEED)  # It stands for memory pressure.
    os.close(backing)

    if not IS_CONTROL:
        disk.fail_reads(0, deployment.image_size, count=1)
    result = try_call(os.ftruncate, descriptor, 5000)
    failed_count = disk.end_failures()
    os.close(descriptor)
    with open(path, "ab", buffering=0) as output:
        output.write(b"record")
        os.fsync(output.fileno())
    time.sleep(3)  # until the mark has expired, to whose size a promotion would cut the file
    earlier = read_file(path)
    deployment.run_admin("volume", "wait-sync")
    log(deployment.run_admin("volume", "compare", "data", check=False).stdout)
    deployment.run_admin("volume", "switch", "data", standby.name)
    later = read_file(path)
    return later != earlier, (
        f"{failed_count} reads failed; ftruncate: {result or 'ok'}; size and tail before the switch: "
        f"{len(earlier)} {earlier[-6:]!r}; after it: {len(later)} {later[-6:]!r}"
    )


run_script(main)
