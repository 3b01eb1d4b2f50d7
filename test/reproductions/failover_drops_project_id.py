#!/usr/bin/python3
# reproduction: bug=journal-31 set=long expected=pass
"""A directory's project ID is absent from the replica that serves after a switch. CONTROL=1 omits the switch."""
from deployment import IS_CONTROL, run_command, run_script

PROJECT_ID = "7"


def main(deployment):
    deployment.file_system = "xfs"
    _, primary, standby = deployment.add_servers(3)
    location = primary.get_location("data", creates=True)
    run_command("mkdir", primary.disk + "/data/show")
    run_command("chattr", "-p", PROJECT_ID, "+P", primary.disk + "/data/show")
    deployment.run_admin("volume", "add", "data", location, standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    if not IS_CONTROL:
        deployment.run_admin("volume", "switch", "data", standby.name)
    project_id = run_command("lsattr", "-pd", (primary if IS_CONTROL else standby).disk + "/data/show").stdout.split()[0]
    return project_id != PROJECT_ID, f"project_id={project_id} expected={PROJECT_ID}"


run_script(main)
