#!/usr/bin/env python3
# reproduction: bug=journal-20 set=quick expected=a second join as ws1 exited with 0
"""After a restore of the authority, a new shared token takes the name of a workstation that joined after the backup.

CONTROL=1 leaves out the restore.
"""
from deployment import IS_CONTROL, Workstation, run_command, run_script


def main(deployment):
    authority, _ = deployment.add_servers(2)

    def join(directory_name):
        token = max(deployment.run_admin("token", "create").stdout.split(), key=len)
        host = Workstation(deployment, directory_name)
        return host.run_nelfs("join", token, "--name", "ws1", "--metrics=false", "--mountpoint", host.mountpoint, check=False)

    backup = deployment.directory + "/backup"
    run_command("cp", "-a", authority.config_directory, backup)
    join("original").check_returncode()
    if not IS_CONTROL:
        authority.stop()
        run_command("rm", "-r", authority.config_directory)
        run_command("cp", "-a", backup, authority.config_directory)
        authority.start()
    exit_status = join("impostor").returncode
    return exit_status == 0, f"a second join as ws1 exited with {exit_status}"


run_script(main)
