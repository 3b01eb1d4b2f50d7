#!/usr/bin/env python3
# reproduction: bug=operator-17 set=long expected=pass
"""M31, M19: after a forced promotion, the catch-up erases the lost files from the tree that was moved away to rescue them.

docs/guide/mirroring.md: the returning server "catches up once its tree and state directory have been moved away".
The administrator moves both while that server runs. `status` then reports that the export directory is missing,
so the administrator creates it. CONTROL=1 stops the server before the move.
"""
import contextlib
import os
import signal
import time

from deployment import IS_CONTROL, SetupError, log, run_command, run_script, wait_until, write_file


def main(deployment):
    *_, primary, standby = deployment.add_servers(5)
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    writer = deployment.add_workstation()
    write_file(writer.mountpoint + "/assets/old", b"on both replicas")
    standby.stop()
    write_file(writer.mountpoint + "/assets/frame", b"pixels")
    writer.stop()
    primary.stop(signal.SIGKILL)
    standby.start()
    time.sleep(1)
    deployment.run_admin("volume", "force-primary", "assets", standby.name, "--accept-data-loss")
    primary.start()

    def get_error():
        return next(
            replica.get("error", "") for replica in deployment.get_volume_status("assets")["replicas"] if replica["server"] == primary.name
        )

    wait_until(lambda: "move them elsewhere" in get_error(), "the former primary refuses to catch up")

    tree, rescued = primary.disk + "/assets", primary.disk + "/rescued"
    if IS_CONTROL:
        primary.stop()
    os.rename(tree, rescued)
    os.rename(tree + ".nelfs", rescued + ".nelfs")
    before = sorted(os.listdir(rescued))
    if not IS_CONTROL:
        with contextlib.suppress(SetupError):
            log(
                "status:",
                wait_until(lambda: "no such file" in (error := get_error()) and error, "the error changes", timeout=20, interval=0.3),
            )
    os.makedirs(tree, exist_ok=True)
    if IS_CONTROL:
        primary.start()
    with contextlib.suppress(SetupError):
        wait_until(lambda: deployment.get_volume_status("assets")["state"] == "ok", "the volume is ok", timeout=70, interval=0.3)
    time.sleep(3)
    after = sorted(os.listdir(rescued))
    survivors = run_command("grep", "-rlx", "--exclude=log", "--exclude=checkpoint.*", "pixels", primary.disk, check=False).stdout.split()
    return after != before, (
        f"the moved-away tree had {before}, and now has {after}; files with the lost content on that disk: {len(survivors)}; "
        f"the volume is {deployment.get_volume_status('assets')['state']}, and the new export directory has {os.listdir(tree)}"
    )


run_script(main)
