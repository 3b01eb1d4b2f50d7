#!/usr/bin/python3
# reproduction: bug=checks-7 set=6.12 expected=pass
"""A file's creation must succeed while `nelfs quota set` gives its directory a project."""
import os

from deployment import SetupError, run_script, try_call, wait_until, write_file
from quota_disks import create_large_directory, enable_quotas, read_project


def main(deployment):
    (server,) = deployment.add_servers(1)
    enable_quotas(server)
    location = server.get_location("show", creates=True)
    create_large_directory(server.disk + "/show/shots")
    deployment.run_admin("volume", "add", "show", location)
    path = deployment.add_workstation().mountpoint + "/show/shots/new"
    write_file(path + "-before")
    first_path = server.disk + "/show/shots/" + os.listdir(server.disk + "/show/shots")[0]

    command = server.start_nelfs("quota", "set", "/show/shots", "--bytes", "1G")
    wait_until(lambda: read_project(first_path), "the batch has begun", interval=0.002)
    result = try_call(write_file, path)
    if command.wait():
        raise SetupError(command.stdout.read())
    return result is not None, f"create_result={result}"


run_script(main)
