#!/usr/bin/env python3
# reproduction: bug=status-1 set=quick expected=pass
"""`status` calls a mirrored volume ok, which means that its standby can take over, while etcd has no majority.

CONTROL=1 stops one coordinator in place of two.
"""
import signal

from deployment import IS_CONTROL, run_script


def main(deployment):
    servers = deployment.add_servers(4)
    deployment.run_admin("volume", "add", "assets", servers[0].get_location("assets", creates=True), servers[3].get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    for server in servers[1:2] if IS_CONTROL else servers[1:3]:
        server.stop(signal.SIGKILL)
    state = deployment.get_volume_status("assets")["state"]
    return state != ("ok" if IS_CONTROL else "degraded"), f"the volume is {state}"


run_script(main)
