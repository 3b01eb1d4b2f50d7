#!/usr/bin/env python3
# reproduction: bug=journal-36 set=long expected=pass
"""A workstation that reaches the standby and not the primary must reach that through another server.

The mount runs with a distinct gid, by which nftables tells its sockets from the servers'. CONTROL=1 blocks the standby instead.
"""
import os

from deployment import IS_CONTROL, read_file, run_command, run_script, try_call, write_file

MOUNT_GID = 4242


def main(deployment):
    first, second, _ = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", first.get_location("assets", creates=True), second.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    os.setgid(MOUNT_GID)
    path = deployment.add_workstation().mountpoint + "/assets/file"
    os.setgid(0)
    write_file(path, b"data")
    address = (second if IS_CONTROL else first).address.split(":")[0]
    rule = f"type filter hook output priority 0; meta skgid {MOUNT_GID} ip daddr {address} drop;"
    run_command("nft", "-f", "-", input="table ip partition {\nchain output {\n" + rule + "\n}\n}\n")
    result = try_call(read_file, path)
    run_command("nft", "delete", "table", "ip", "partition")
    return result != b"data", f"the read gave {result}"


run_script(main)
