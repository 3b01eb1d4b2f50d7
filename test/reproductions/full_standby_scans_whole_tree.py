#!/usr/bin/env python3
# reproduction: bug=replicas-10 set=long expected=pass
"""A standby that has lacked the space for one write has neither a new nor an old disk, so its catch-up must copy only the changes.

CONTROL=1 kills the standby instead of filling its disk.
"""
import os
import signal
import time

from deployment import IS_CONTROL, run_script, try_call, wait_until, write_file


def fill_disk(path):
    with open(path, "wb", buffering=0) as filler:
        offset = 0
        for size in 1 << 24, 1 << 16:
            while try_call(os.posix_fallocate, filler.fileno(), offset, size) is None:
                offset += size


def main(deployment):
    deployment.image_size = 600 << 20
    _, primary, standby = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/assets/file"
    write_file(path)
    time.sleep(6)  # Both replicas store their journals.

    log_offset = len(standby.read_log())
    if IS_CONTROL:
        standby.stop(signal.SIGKILL)
    else:
        fill_disk(standby.disk + "/filler")
    write_file(path, os.urandom(1 << 20))
    if IS_CONTROL:
        standby.start()
    wait_until(lambda: "the standby is catching up" in standby.read_log()[log_offset:], "the standby has joined again")
    try_call(os.unlink, standby.disk + "/filler")
    deployment.run_admin("volume", "wait-sync")
    scan_count = standby.read_log()[log_offset:].count("scans=true")
    return scan_count > 0, f"after one write, scan_count={scan_count}"


run_script(main)
