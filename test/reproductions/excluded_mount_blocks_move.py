#!/usr/bin/python3
# reproduction: bug=exports-1 set=quick expected=pass
"""exports-1: a mount that has lost its access to a volume, and still uses it, blocks `volume move` and `nelfs upgrade`."""
import os

from deployment import Deployment, run_script, try_call, write_file


def run_scenario(deployment: Deployment) -> tuple[bool, str]:
    source, target, _ = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "show", source.get_location("show", creates=True))
    excluded = deployment.add_workstation()
    write_file(path := excluded.mountpoint + "/show/shot", b"frame")
    descriptor = os.open(path, os.O_RDONLY)
    deployment.run_admin("export", "set", "show", "--default", "none")
    move_status = deployment.run_admin("volume", "move", "show", target.get_location("show"), check=False).returncode
    read_result = try_call(os.pread, descriptor, 5, 0)
    upgrade_status = excluded.run_nelfs("upgrade", excluded.mountpoint, check=False).returncode
    results = (move_status, read_result, upgrade_status)
    return results != (0, "EACCES", 0), "move_status={} read_result={} upgrade_status={}".format(*results)


run_script(run_scenario)
