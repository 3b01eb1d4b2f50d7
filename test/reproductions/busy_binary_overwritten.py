#!/usr/bin/python3
# reproduction: bug=14-4 set=quick expected=pass
"""cp onto a binary that runs on a mount which pauses for 4 s. A local disk gives ETXTBSY."""
import shutil
import signal
import subprocess
import sys
import time

from harness import Cluster

with Cluster() as cluster:
    shutil.copy("/bin/dash", cluster.get_path(0, "tool"))
    job = subprocess.Popen(
        [cluster.get_path(1, "tool"), "-c", "read line; echo finished"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    cluster.child_pids.append(job.pid)
    time.sleep(0.5)

    def copy():
        return subprocess.run(["cp", "/bin/bash", cluster.get_path(0, "tool")], capture_output=True, text=True)

    print("mount running:", copy().stderr.strip()[-14:])
    cluster.send_signal("client1", signal.SIGSTOP)
    result = copy()
    time.sleep(1)
    cluster.send_signal("client1", signal.SIGCONT)
    time.sleep(1)
    output = job.communicate("\n", timeout=30)[0]
print(f"cp_status={result.returncode} job_output={output.strip()!r} job_status={job.returncode}")
sys.exit(job.returncode != 0)
