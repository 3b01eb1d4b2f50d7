#!/usr/bin/python3
# reproduction: bug=14-4 set=long expected=pass
"""An open for writing of a binary that runs on another mount, repeated across restarts of the server."""
import contextlib
import errno
import os
import shutil
import signal
import subprocess
import sys
import time

from harness import Cluster


def open_until_success(path):
    while True:
        try:
            os.close(os.open(path, os.O_WRONLY))
            os.mkdir(path + ".opened")
            return
        except OSError as error:
            assert error.errno == errno.ETXTBSY, error
        time.sleep(0.01)


with Cluster() as cluster:
    shutil.copy("/bin/sleep", cluster.get_path(0, "tool"))
    job = subprocess.Popen([cluster.get_path(1, "tool"), "600"])
    cluster.child_pids.append(job.pid)
    time.sleep(0.5)
    success_count = 0
    for _ in range(10):
        opener = cluster.start_child(open_until_success, cluster.get_path(0, "tool"))
        time.sleep(0.2)
        cluster.send_signal("server0", signal.SIGKILL)
        cluster.run_command("start", "server0")
        time.sleep(1.5)
        cluster.kill_child(opener)
        with contextlib.suppress(FileNotFoundError):
            os.rmdir(cluster.get_path(0, "tool.opened"))
            success_count += 1
    assert job.poll() is None
print(f"restarts_without_etxtbsy={success_count} of 10")
sys.exit(success_count > 0)
