#!/usr/bin/python3
# reproduction: bug=core-3 set=long expected=pass
"""core-3: after a 5 s outage of the server and the death of a writing mount, a healthy mount's calls give ETIMEDOUT.

CONTROL=1 leaves the writer's mount alive. OUTAGE_SECONDS sets the time for which the server is down.
"""
import os
import signal
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, measure_calls, write_file

IS_CONTROL, OUTAGE_SECONDS = get_option("CONTROL", 0), get_option("OUTAGE_SECONDS", 5.0)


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
    if not IS_CONTROL:
        cluster.send_signal("client0", signal.SIGKILL)
    time.sleep(0.1)
    children = {
        name: cluster.start_child(time_call, function, cluster.get_path(1, "log"))
        for name, function in (("stat", os.stat), ("append", append_record))
    }
    time.sleep(OUTAGE_SECONDS)
    cluster.run_command("start", "server0")
    unrelated = measure_calls(lambda: os.stat(cluster.get_path(1, "unrelated")), 1 if IS_CONTROL else 25, 0.05)
    results = {name: cluster.wait_for_result(child) for name, child in children.items()}
    print(f"error_and_seconds={results} unrelated_file={unrelated}")
    return int(any(error_name for error_name, _ in results.values()) or bool(unrelated["errors"]))


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
