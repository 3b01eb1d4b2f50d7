#!/usr/bin/python3
# reproduction: bug=checks-3 set=long expected=pass
"""Root in a user namespace must override the modes of its own files in execve too, as it does in open."""
import os
import shutil
import subprocess

from harness import Cluster, run_scenario_and_exit


def get_exit_statuses(directory):
    os.makedirs(directory + "/closed")
    shutil.copy("/bin/true", directory + "/closed/program")
    shutil.copy("/bin/true", directory + "/program")
    for name, mode in ("closed/program", 0o755), ("closed", 0), ("program", 0o010):
        os.chown(f"{directory}/{name}", 2001, 2001)
        os.chmod(f"{directory}/{name}", mode)
    commands = [["unshare", "--map-root-user", "sh", "-c", 'cat "$0" && "$0"', f"{directory}/{name}"] for name in ("closed/program", "program")]
    return [subprocess.run(command, user=2001, group=2001, extra_groups=[], capture_output=True, timeout=60).returncode for command in commands]


def run_scenario():
    with Cluster(1, options=["--identity", "client"]) as cluster:
        assert get_exit_statuses(cluster.local_directory + "/own") == [0, 0], "the local disk refuses it too"
        statuses = get_exit_statuses(cluster.get_path(0, "own"))
    return any(statuses), f"exit_statuses={statuses}"


run_scenario_and_exit(run_scenario)
