#!/usr/bin/env python3
# reproduction: bug=checks-4 set=long expected=pass
"""The standby's copy of a snapshot must have the directories' mtimes that the volume had."""
import os
import signal
import threading

from deployment import run_script, write_file
from image_snapshots import install_storage_command, wait_for_snapshot


def main(deployment):
    deployment.image_size = 400 << 20
    _, primary, standby = deployment.add_servers(3)
    install_storage_command(primary)
    install_storage_command(standby)
    deployment.run_admin("volume", "add", "show", primary.get_location("show", creates=True), standby.get_location("show", creates=True))
    deployment.run_admin("volume", "wait-sync")
    workstation = deployment.add_workstation()
    os.mkdir(workstation.mountpoint + "/show/shots")
    standby.process.send_signal(signal.SIGSTOP)  # It then applies the change in a later tick of the clock.
    threading.Timer(0.1, standby.process.send_signal, [signal.SIGCONT]).start()
    write_file(workstation.mountpoint + "/show/shots/scene")
    expected = os.stat(workstation.mountpoint + "/show/shots").st_mtime_ns
    deployment.run_admin("snapshot", "create", "show", "first")
    snapshot = wait_for_snapshot(workstation, "show", "first")

    primary.stop()
    difference = os.stat(snapshot + "/shots").st_mtime_ns - expected
    return difference != 0, f"mtime_difference_ns={difference}"


run_script(main)
