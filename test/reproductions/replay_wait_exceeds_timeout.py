#!/usr/bin/python3
# reproduction: bug=commands-1 set=long expected=ETIMEDOUT
"""commands-1 (T1, T2, B5): a call that waits for a dead writer's replay fails 44 s after its start if the server then stops.

A server and a mount that has just written a file are killed, and the server restarts. Another mount's calls on that
file wait for the replay. After WAIT_SECONDS the server is paused. CONTROL=1 pauses it as soon as the calls wait.
"""
import os
import signal
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

WAIT_SECONDS = 0.5 if get_option("CONTROL", 0) else get_option("WAIT_SECONDS", 20.0)
CALL_LIMIT_SECONDS = 30


def time_call(function, path):
    start, error_name = time.monotonic(), None
    try:
        function(path)
    except OSError as error:
        error_name = format_error(error)
    return error_name, round(time.monotonic() - start, 1)


def append_record(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"record\n")
    os.close(descriptor)


def run_scenario(cluster):
    write_file(cluster.get_path(1, "unrelated"))
    write_file(cluster.get_path(0, "log"), b"closed before the crash\n")
    cluster.send_signal("server0", signal.SIGKILL)
    cluster.send_signal("client0", signal.SIGKILL)
    time.sleep(0.1)
    cluster.run_command("start", "server0")
    os.stat(cluster.get_path(1, "unrelated"))
    children = {
        name: cluster.start_child(time_call, function, cluster.get_path(1, "log"))
        for name, function in (("stat", os.stat), ("append", append_record))
    }
    time.sleep(WAIT_SECONDS)
    cluster.send_signal("server0", signal.SIGSTOP)
    results = {name: cluster.wait_for_result(child) for name, child in children.items()}
    cluster.send_signal("server0", signal.SIGCONT)
    return int(any(seconds > CALL_LIMIT_SECONDS for _, seconds in results.values())), f"error_and_seconds={results}"


try:
    with Cluster(2, 1, image_size=1 << 30) as cluster:
        exit_status, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    exit_status, result_line = 2, f"set-up failed: {error}"
print(result_line)
sys.exit(exit_status)
