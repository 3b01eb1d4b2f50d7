#!/usr/bin/env python3
# reproduction: bug=journal-40 set=long expected=has 0 of 1 files
"""R2: the first release's backup procedure, run on a replica that is not in sync, archives an old tree without an error.

CONTROL=1 keeps the standby running.
"""
import os

from deployment import IS_CONTROL, run_script, write_file


def main(deployment):
    first, second, _ = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", first.get_location("assets", creates=True), second.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    directory = deployment.add_workstation().mountpoint + "/assets"
    if not IS_CONTROL:
        second.stop()
    write_file(directory + "/file")
    with second.prepare_freeze() as freeze:
        freeze()
        names = os.listdir(second.disk + "/assets")
    return names != ["file"], f"the frozen tree has {len(names)} of 1 files"


run_script(main)
