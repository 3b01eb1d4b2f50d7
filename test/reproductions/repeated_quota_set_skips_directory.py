#!/usr/bin/python3
# reproduction: bug=checks-10 set=6.12 expected=pass
"""Repeating an interrupted `nelfs quota set` must give the project to a directory that was created during its first pass."""
import os

from deployment import run_script, wait_until
from quota_disks import create_large_directory, enable_quotas, read_project


def main(deployment):
    (server,) = deployment.add_servers(1)
    enable_quotas(server)
    location, export = server.get_location("show", creates=True), server.disk + "/show/shots"
    os.mkdir(export)
    for index in range(4):  # Three of them fill the first batch.
        create_large_directory(f"{export}/{index}")
    deployment.run_admin("volume", "add", "show", location)
    path = deployment.add_workstation().mountpoint + "/show/shots"
    os.stat(path)

    arguments = "quota", "set", "/show/shots", "--bytes", "1G"
    command = server.start_nelfs(*arguments)
    wait_until(lambda: any(read_project(f"{export}/{index}") for index in range(4)), "the first batch has begun", interval=0.002)
    os.mkdir(path + "/late")
    wait_until(lambda: read_project(export), "the first pass has ended", interval=0.002)
    command.kill()
    command.wait()
    deployment.run_admin(*arguments)
    has_project = read_project(export + "/late") != 0
    return not has_project, f"has_project={has_project}"


run_script(main)
