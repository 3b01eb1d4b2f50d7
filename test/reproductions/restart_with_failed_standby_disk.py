#!/usr/bin/env python3
# reproduction: bug=operator-5 set=long expected=pass
"""M1, M25, M32, O4: status and wait-sync vouch for a standby whose disk has failed, and a planned restart then ends the volume.

The standby's file system shuts down while clients only read. The administrator checks `status` and `wait-sync`,
and restarts the primary, as in "Upgrade or reboot the servers" of docs/guide/mirroring.md (ACTION=switch runs `volume switch`).
CONTROL=1 leaves the disk failure out.
"""
import os
import time

from deployment import IS_CONTROL, log, read_file, run_script, try_call, write_file


def main(deployment):
    _, primary, standby = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/assets/texture"
    write_file(path, b"pixels")
    time.sleep(12)  # The periodic sync and the checkpoint that follow this write have ended by then.
    if not IS_CONTROL:
        standby.fail_disk()
    for _ in range(int(os.environ.get("READ_SECONDS", 15))):
        read_file(path)
        time.sleep(1)
    state = deployment.get_volume_status("assets")["state"]
    status_code = deployment.run_admin("status", check=False).returncode
    log(f"status exits with {status_code}, and the volume is {state}")
    if state != "ok":
        return False, f"status reports the volume as {state}"
    deployment.run_admin("volume", "wait-sync", timeout=20)
    if os.environ.get("ACTION") == "switch":
        deployment.run_admin("volume", "switch", "assets", check=False)
    else:
        primary.stop()
        primary.start()
    content = try_call(read_file, path)
    log(deployment.run_admin("status", check=False).stdout)
    force = (
        deployment.run_admin("volume", "force-primary", "assets", primary.name, check=False).stdout.strip() if content != b"pixels" else ""
    )
    return content != b"pixels", (
        f"status said {state} and wait-sync returned; afterwards a read gives {content!r} and the volume is "
        f"{deployment.get_volume_status('assets')['state']}; {force}"
    )


run_script(main)
