#!/usr/bin/env python3
# reproduction: bug=checks-5 set=long expected=pass
"""Reads must continue while the storage command runs, also those of a file whose change waits for it.

The storage command here waits until the stat has returned, or until its own timeout of 10 s.
"""
import os
import subprocess
import time

from deployment import read_file, run_script, wait_until, write_file
from image_snapshots import install_storage_command


def main(deployment):
    deployment.image_size = 400 << 20
    (server,) = deployment.add_servers(1)
    install_storage_command(server)
    started_path, finished_path = server.directory + "/started", server.directory + "/finished"
    command_path, wait = server.config_directory + "/snapshot-command", f"touch {started_path}; until [ -e {finished_path} ]; do sleep 0.1; done"
    write_file(command_path, read_file(command_path).replace(b"sleep 0", wait.encode()))
    deployment.run_admin("volume", "add", "show", server.get_location("show", creates=True))
    writer_path, reader_path = (deployment.add_workstation().mountpoint + "/show/scene" for _ in range(2))
    write_file(writer_path)

    snapshot = server.start_nelfs("snapshot", "create", "show", "first")
    wait_until(lambda: os.path.exists(started_path), "the storage command runs")
    writer = subprocess.Popen(["chmod", "600", writer_path])
    time.sleep(1)  # If chmod has not reached the server by then, the bug does not show.
    os.stat(reader_path)
    write_file(finished_path)
    has_waited = "did not end within" in snapshot.communicate()[0]
    writer.wait()
    return has_waited, f"stat_waited={has_waited}"


run_script(main)
