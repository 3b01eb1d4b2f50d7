#!/usr/bin/python3
# reproduction: bug=13-7 set=long expected=pass
"""SIGKILL for a mount and its watchdog together, as for their cgroup, while another mount appends to a file that it has open."""
import os
import subprocess
import sys
import time

from harness import Cluster, get_option, write_file


def append_lines(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"line\n")


blocked_count = attempt_count = 0
with Cluster() as cluster:
    write_file(cluster.get_path(0, "log"))
    cluster.start_child(append_lines, cluster.get_path(0, "log"))
    while attempt_count < get_option("ATTEMPTS", 30) and not blocked_count:
        attempt_count += 1
        path, mount_pid = cluster.get_path(1, "log"), cluster.get_pid("client1")
        cluster.start_child(lambda: (os.open(path, os.O_RDONLY), time.sleep(1)))
        time.sleep(0.5)
        subprocess.run(["kill", "-KILL", *subprocess.getoutput(f"pgrep --parent {mount_pid}").split(), str(mount_pid)], capture_output=True)
        time.sleep(0.5)
        caller = subprocess.Popen(["stat", path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            caller.wait(35)
            cluster.run_command("start", "client1")
        except subprocess.TimeoutExpired:
            blocked_count += 1
            subprocess.run(["umount", "--force", "--lazy", "--no-canonicalize", cluster.get_path(1).rstrip("/")])
print(f"blocked_count={blocked_count} in {attempt_count} attempts")
sys.exit(blocked_count > 0)
