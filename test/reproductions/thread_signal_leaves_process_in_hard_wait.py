#!/usr/bin/python3
# reproduction: bug=outages-3 set=long expected=pass
"""outages-3: on a hard mount, a process with a POSIX lock does not end in an outage if its fatal signal was sent to a thread.

That is how a Go program ends itself at SIGTERM, and how cgroup.kill and SIGPIPE work. A later SIGKILL changes nothing.
METHOD is pthread_kill or sigpipe; CONTROL=1 sends only SIGKILL to the process, which ends it.
"""
import os
import signal
import subprocess
import sys
import time

from harness import Cluster, get_option, run_scenario_and_exit

# It exceeds the 25 s for which the unlock may wait once it has been sent.
WAIT_SECONDS = 35
LOCKER = """
import fcntl, os, signal, sys, threading
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
fcntl.lockf(os.open(sys.argv[1], os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
print(flush=True)
method = input()
if method == "pthread_kill":
    signal.pthread_kill(threading.get_ident(), signal.SIGTERM)
elif method == "sigpipe":
    os.write(1, b"x")
os._exit(0)
"""


def run_scenario() -> tuple[bool, str]:
    with Cluster(1, options=["--hard"]) as cluster:
        locker = subprocess.Popen([sys.executable, "-c", LOCKER, cluster.get_path(0, "file")], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not locker.stdout.readline():
            raise RuntimeError("the locker failed")
        locker.stdout.close()
        cluster.send_signal("server0", signal.SIGSTOP)
        try:
            if not get_option("CONTROL", 0):
                os.write(locker.stdin.fileno(), get_option("METHOD", "pthread_kill").encode() + b"\n")
            time.sleep(2)
            locker.kill()
            time.sleep(WAIT_SECONDS)
            has_ended = locker.poll() is not None
        finally:
            cluster.send_signal("server0", signal.SIGCONT)
        locker.wait(timeout=60)
    return not has_ended, f"has_ended={has_ended}"


run_scenario_and_exit(run_scenario)
