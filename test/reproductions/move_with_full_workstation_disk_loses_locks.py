#!/usr/bin/env python3
# reproduction: bug=operator-16 set=long expected=pass
"""M27, C12, A14, L1: a workstation whose local disk is full loses a moved volume, with its locks and unlinked files.

The mount cannot store the new cluster map, and so never applies it. CONTROL=1 leaves free space.
"""
import fcntl
import os
import time

from deployment import IS_CONTROL, SetupError, run_command, run_script, try_call, write_file


def main(deployment):
    deployment.server_settings = 'lease = "20s"\n'  # Only to shorten the run.
    _, source, target = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "projects", source.get_location("projects", creates=True))
    other, holder = deployment.add_workstation(), deployment.add_workstation()
    holder.stop()
    os.rename(holder.config_directory, saved := holder.directory + "/saved")
    os.mkdir(holder.config_directory)
    run_command("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", holder.config_directory)  # Stands for its root file system.
    run_command("cp", "-a", saved + "/.", holder.config_directory)
    holder.start()
    lock = os.open(holder.mountpoint + "/projects/build.lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    if not IS_CONTROL and try_call(write_file, holder.config_directory + "/filler", bytes(2 << 20)) != "ENOSPC":
        raise SetupError("the workstation's disk did not fill")

    deployment.run_admin("volume", "move", "projects", target.get_location("projects"))
    result = try_call(lambda: os.listdir(holder.mountpoint + "/projects"))
    time.sleep(0 if IS_CONTROL else 3)
    is_lock_taken = (
        try_call(fcntl.flock, os.open(other.mountpoint + "/projects/build.lock", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB) is None
    )
    return (
        result != ["build.lock"] or is_lock_taken,
        f"volume move exited with 0; the workstation lists {result}; its flock granted to another client={is_lock_taken}",
    )


run_script(main)
