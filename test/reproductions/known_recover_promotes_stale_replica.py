#!/usr/bin/env python3
# reproduction: bug=13-6b set=long expected=pass
"""After `coordinator recover` from a lagging member, a stale replica serves.

CONTROL=1 keeps that member running until the others fail, so that it does not lag.
"""
import shutil
import signal
import time

from deployment import IS_CONTROL, read_file, run_script, try_call, wait_until, write_file


def main(deployment):
    first, second, survivor, primary, standby = deployment.add_servers(5)
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    writer = deployment.add_workstation()
    time.sleep(2)
    if not IS_CONTROL:
        survivor.stop()
    standby.stop(signal.SIGKILL)
    write_file(writer.mountpoint + "/assets/frame", b"pixels")
    writer.stop()
    time.sleep(1)
    for server in primary, first, second, survivor:
        server.stop(signal.SIGKILL)
    time.sleep(1)
    for server in first, second:
        shutil.rmtree(server.directory + "/etcd")
    for server in first, second, survivor, standby:
        server.start()
    time.sleep(2)
    result = deployment.run_admin("coordinator", "recover", survivor.name, check=False)
    if result.returncode:
        return False, "coordinator recover refused: " + result.stdout.strip()
    wait_until(lambda: "leader" in deployment.run_admin("status", check=False).stdout.replace("no leader", ""), "etcd has a leader")
    time.sleep(10)
    if deployment.get_volume_status("assets")["server"] != standby.name:
        return False, "the stale standby waits for the primary"
    content = try_call(read_file, deployment.add_workstation().mountpoint + "/assets/frame")
    return content != b"pixels", f"the stale standby serves; reading a file that was written and closed gives {content!r}"


run_script(main)
