#!/usr/bin/python3
# reproduction: bug=14-5 set=long expected=pass
"""STOPPED mounts that run one binary stop answering. A healthy client then overwrites the binary with cp."""
import os
import shutil
import signal
import subprocess
import sys
import time

from harness import Cluster, get_option, measure_calls, write_file

stopped_count = get_option("STOPPED", 10)
with Cluster(stopped_count + 1) as cluster:
    shutil.copy("/bin/sleep", cluster.get_path(0, "tool"))
    write_file(cluster.get_path(0, "unrelated"))
    processes = [subprocess.Popen([cluster.get_path(1 + index, "tool"), "600"]) for index in range(stopped_count)]
    cluster.child_pids += [process.pid for process in processes]
    time.sleep(1)
    for index in range(stopped_count):
        cluster.send_signal(f"client{1 + index}", signal.SIGSTOP)
    prober = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(0, "unrelated")), 3 * stopped_count + 5, 0.05)
    start = time.monotonic()
    result = subprocess.run(["cp", "/bin/true", cluster.get_path(0, "tool")], capture_output=True, text=True)
    duration = time.monotonic() - start
    print(f"cp: status {result.returncode} after {duration:.1f} s: {result.stderr.strip()}")
    probes = cluster.wait_for_result(prober)
    print("stat of an unrelated file on the healthy mount:", probes)
    print("size of the binary afterwards:", os.stat(cluster.get_path(0, "tool")).st_size, "before:", os.stat("/bin/sleep").st_size)
    for index in range(stopped_count):
        cluster.send_signal(f"client{1 + index}", signal.SIGCONT)
print(f"cp_seconds={duration:.1f} unrelated_failure_count={sum(probes['errors'].values())}")
sys.exit(bool(probes["errors"]) or duration > 10)
