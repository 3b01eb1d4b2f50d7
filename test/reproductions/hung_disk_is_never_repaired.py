#!/usr/bin/env python3
# reproduction: bug=replicas-11 set=long expected=pass
"""A replica whose disk has not opened for the volume's repair delay must be replaced, also if the disk hangs instead of failing.

The standby's file system is frozen before its server starts. With RESTARTS=0 the server keeps running.
CONTROL=1 shuts that file system down instead.
"""
import contextlib
import os
import time

from deployment import IS_CONTROL, run_script, write_file

RESTARTS = os.environ.get("RESTARTS", "1") == "1"


def list_replicas(deployment):
    return {replica["server"]: replica["role"] for replica in deployment.get_volume_status("assets")["replicas"]}


def main(deployment):
    deployment.image_size = 4 << 30
    _, primary, standby, spare = deployment.add_servers(4)
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/assets/file"
    deployment.run_admin("disk", "add", f"{spare.name}:{spare.disk}")
    with contextlib.ExitStack() as stack:
        if RESTARTS:
            standby.stop()
        if IS_CONTROL:
            standby.fail_disk()
        else:
            stack.enter_context(standby.prepare_freeze())()
        if RESTARTS:
            standby.start()
        write_file(path, b"data")
        deployment.run_admin("volume", "set", "assets", "--repair-after", "5s")
        deadline = time.monotonic() + 30
        while spare.name not in (replicas := list_replicas(deployment)) and time.monotonic() < deadline:
            time.sleep(0.5)
    return spare.name not in replicas, f"with a repair delay of 5 s, replicas={sorted(replicas)} roles={list(replicas.values())}"


run_script(main)
