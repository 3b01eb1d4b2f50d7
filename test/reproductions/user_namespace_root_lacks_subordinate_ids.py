#!/usr/bin/python3
# reproduction: bug=namespaces-1 set=long expected=chown_exit_status=1
"""Root in a user namespace cannot give its file to one of its subordinate IDs, as it can on a local disk."""
import os
import subprocess

from harness import Cluster, run_scenario_and_exit, write_file


def get_exit_status(path):
    write_file(path)
    os.chown(path, 2001, 2001)
    command = ["unshare", "--user", "--keep-caps", "sh", "-c", 'echo; read _; exec chown 1:1 "$0"', path]
    with subprocess.Popen(command, user=2001, group=2001, extra_groups=[], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        for name in ("uid_map", "gid_map"):
            with open(f"/proc/{process.pid}/{name}", "w") as id_map:
                id_map.write("0 2001 1\n1 100000 65536\n")
        process.communicate(b"\n", timeout=60)
    return process.returncode


def run_scenario():
    with Cluster(1, options=["--identity", "client"]) as cluster:
        assert get_exit_status(cluster.local_directory + "/own") == 0, "the local disk refuses it too"
        status = get_exit_status(cluster.get_path(0, "own"))
    return status != 0, f"chown_exit_status={status}"


run_scenario_and_exit(run_scenario)
