#!/usr/bin/env python3
# reproduction: bug=volumes-5 set=long expected=pass
"""A deleted token enrolls a host right after the documented restore of the authority, although another host has the current map.

By default the cluster has one server and one workstation. SERVER_COUNT=2 adds a server, which is down until after the join.
CONTROL=1 has that server, and leaves it running.
"""
import os
import re
import shutil
import time

from deployment import IS_CONTROL, Workstation, run_command, run_script

SERVER_COUNT = 2 if IS_CONTROL else int(os.environ.get("SERVER_COUNT", 1))


def main(deployment):
    deployment.image_size = 400 << 20
    authority, *others = deployment.add_servers(SERVER_COUNT)
    deployment.add_workstation()
    token = deployment.create_token("client", "late")
    token_id = re.search(r'created a token" id=(\w+) role=client name=late', authority.read_log())[1]
    archive = deployment.directory + "/authority.tar"
    run_command("tar", "-cf", archive, "-C", authority.directory, "etc")
    deployment.run_admin("token", "delete", token_id)
    time.sleep(2)  # Every host has the map.
    for server in [authority] if IS_CONTROL else [authority, *others]:
        server.stop()
    time.sleep(8)
    shutil.rmtree(authority.config_directory)
    run_command("tar", "-xpf", archive, "-C", authority.directory)
    authority.run_nelfs("init")
    authority.start()
    host = Workstation(deployment, "late")
    result = host.run_nelfs("join", token, "--name", host.name, "--metrics=false", "--mountpoint", host.mountpoint, check=False)
    if not IS_CONTROL:
        for server in others:
            server.start()
    time.sleep(12)
    is_listed = "late" in deployment.run_admin("host", "list").stdout
    return result.returncode == 0, f"join_exit_code={result.returncode} is_enrolled_after_12_s={is_listed} output={result.stdout.strip()[:90]!r}"


run_script(main)
