#!/usr/bin/python3
# reproduction: bug=journal-38 set=long expected=has_ended_5_s_after_sigkill=False
"""A process whose synchronous write waits for a paused server does not end at SIGKILL."""
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster

WRITER = "import os, sys; file = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_SYNC); print(flush=True); input(); os.write(file, b'x')"


def run_scenario():
    with Cluster(1) as cluster:
        writer = subprocess.Popen([sys.executable, "-c", WRITER, cluster.get_path(0, "file")], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert writer.stdout.readline()
        cluster.send_signal("server0", signal.SIGSTOP)
        try:
            os.write(writer.stdin.fileno(), b"\n")
            time.sleep(2)
            writer.kill()
            time.sleep(5)
            has_ended = writer.poll() is not None
        finally:
            cluster.send_signal("server0", signal.SIGCONT)
        writer.wait(timeout=60)
    return not has_ended, f"has_ended_5_s_after_sigkill={has_ended}"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
