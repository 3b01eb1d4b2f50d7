#!/usr/bin/python3
# reproduction: bug=outages-4 set=long expected=pass
"""outages-4: a catch-up does not copy XFS's own inode flags and extent size hints, and `volume compare` finds no difference."""
import os

from deployment import Deployment, Server, run_command, run_script

COMMANDS = {"extsize": "extsize 1m", "cowextsize": "cowextsize 1m", "nosymlinks": "chattr +n", "filestream": "chattr +S", "nodefrag": "chattr +f"}


def read_settings(server: Server, name: str) -> list[str]:
    output = run_command("xfs_io", "-r", "-c", "stat", f"{server.disk}/data/{name}").stdout
    return [line for line in output.splitlines() if line.startswith(("fsxattr.xflags", "fsxattr.extsize", "fsxattr.cowextsize"))]


def main(deployment: Deployment) -> tuple[bool, str]:
    deployment.file_system = "xfs"
    _, primary, standby = deployment.add_servers(3)
    location = primary.get_location("data", creates=True)
    for name, command in COMMANDS.items():
        os.mkdir(f"{primary.disk}/data/{name}")
        run_command("xfs_io", "-r", "-c", command, f"{primary.disk}/data/{name}")
    deployment.run_admin("volume", "add", "data", location, standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    compare_status = deployment.run_admin("volume", "compare", "data", check=False).returncode
    lost_settings = [name for name in COMMANDS if read_settings(primary, name) != read_settings(standby, name)]
    return bool(lost_settings), f"lost_settings={lost_settings} compare_status={compare_status}"


run_script(main)
