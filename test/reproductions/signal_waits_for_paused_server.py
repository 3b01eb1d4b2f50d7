#!/usr/bin/python3
# reproduction: bug=journal-38 set=long expected=pass
"""A process whose stat waits for a paused server does not end at SIGTERM."""
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster


def run_scenario():
    with Cluster(1) as cluster:
        cluster.send_signal("server0", signal.SIGSTOP)
        try:
            caller = subprocess.Popen(["stat", cluster.get_path(0, "file")], stderr=subprocess.DEVNULL)
            time.sleep(2)
            caller.terminate()
            time.sleep(5)
            has_ended = caller.poll() is not None
        finally:
            cluster.send_signal("server0", signal.SIGCONT)
        caller.wait(timeout=60)
    return not has_ended, f"has_ended_5_s_after_sigterm={has_ended}"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
