#!/usr/bin/python3
# reproduction: bug=outages-7 set=long expected=pass
"""outages-7: on a hard mount, the library call of a killed process keeps `nelfs upgrade` from succeeding until its server returns.

CONTROL=1 runs the process without the library.
"""
import os
import re
import signal
import subprocess
import sys
import time

from harness import Cluster, get_option, run_scenario_and_exit, write_file

POLLER = "import os, sys\nwhile True: os.stat(sys.argv[1])"


def start_unsupervised_mount(cluster: Cluster) -> int:
    """Replace client0's process, since the local cluster's mounts refuse an upgrade. Return the new process's ID."""
    cluster.send_signal("client0", signal.SIGTERM)
    while os.path.exists(f"/proc/{cluster.get_pid('client0')}/fd/2"):
        time.sleep(0.05)
    command = [cluster.binary, "mount", "-o", "hard", "--config", cluster.directory + "/client0/config.toml"]
    with open(cluster.directory + "/client0/log", "ab") as log:
        mount = subprocess.Popen(command, stdout=log, stderr=log)
    while cluster.read_log("client0").count("msg=ready") < 2 and mount.poll() is None:
        time.sleep(0.05)
    return mount.pid


def run_scenario() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        cluster.child_pids.append(start_unsupervised_mount(cluster))
        write_file(path := cluster.get_path(0, "file"))
        prefix = [] if get_option("CONTROL", 0) else [cluster.binary, "run", "--"]
        poller = subprocess.Popen([*prefix, sys.executable, "-c", POLLER, path])
        time.sleep(3)
        cluster.send_signal("server0", signal.SIGSTOP)
        time.sleep(0.3)
        poller.kill()
        poller.wait()
        time.sleep(3)
        command = [cluster.binary, "upgrade", cluster.directory + "/mnt/client0"]
        result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=90, check=False)
        cluster.child_pids += map(int, re.findall(r"process (\d+) took over", result.stdout))
        cluster.send_signal("server0", signal.SIGCONT)
    return result.returncode != 0, result.stdout.strip().splitlines()[-1]


run_scenario_and_exit(run_scenario)
