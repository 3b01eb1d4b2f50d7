#!/usr/bin/env python3
# reproduction: bug=replicas-6 set=release expected=pass
"""`server drain` promises two copies throughout, and leaves one if the drained server is the primary and still runs 06d6d31.

The authority, the replica that stays and the new server run NELFS_BINARY, as the manual asks. The new server copies slowly, and
the replica that stays is killed meanwhile. A refusal of the command passes. CONTROL=1 runs NELFS_BINARY on all servers.
"""
import os
import signal
import time

from deployment import IS_CONTROL, read_file, run_script, try_call, wait_until, write_file


def main(deployment):
    deployment.image_size = 4 << 30
    binary = deployment.binary
    authority, _, _, outgoing, kept = deployment.add_servers(5)
    deployment.server_settings = "catch_up_bytes_per_second = 1048576\n"
    (successor,) = deployment.add_servers(1)
    outgoing.stop()
    deployment.binary = binary if IS_CONTROL else os.environ["RELEASE_BINARY"]
    outgoing.start()
    deployment.binary = binary
    deployment.run_admin("volume", "add", "assets", outgoing.get_location("assets", creates=True), kept.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    deployment.run_admin("disk", "add", f"{successor.name}:{successor.disk}")
    directory = deployment.add_workstation().mountpoint + "/assets"
    write_file(directory + "/large", os.urandom(64 << 20))

    command = authority.start_nelfs("server", "drain", outgoing.name)
    wait_until(lambda: command.poll() is not None or "the standby is catching up" in successor.read_log(), "the copy has begun")
    if command.poll() is not None:
        return deployment.get_volume_status("assets")["state"] != "ok", f"the drain ended: {command.stdout.read().splitlines()[-2:]}"
    deadline = time.monotonic() + 15  # The limit of a planned switch.
    while (state := deployment.get_volume_status("assets")["state"]) != "ok" and time.monotonic() < deadline:
        time.sleep(0.2)
    write_file(directory + "/result", b"data")
    kept.stop(signal.SIGKILL)
    result = try_call(read_file, directory + "/result")
    command.kill()
    return result != b"data", f"during the drain state={state}; after the loss of {kept.name} a read gave {result}"


run_script(main)
