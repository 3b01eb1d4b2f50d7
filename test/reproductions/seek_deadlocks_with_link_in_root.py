#!/usr/bin/python3
# reproduction: bug=programs-4 set=long expected=pass
"""programs-4: on one mount, open(log, "a") deadlocks for 2 s with link or unlink of that log in the mount's root. No fault.

APPENDERS processes append; Python's append mode calls lseek(SEEK_END). Another process creates an unrelated file in the root.
VARIANT=unlink or rename rotates the log instead, and passes. CONTROL=1 uses a subdirectory.
"""
import os
import sys
import traceback

from harness import Cluster, create_and_unlink, get_option, measure_calls, write_file

IS_CONTROL, DURATION = get_option("CONTROL", 0), get_option("DURATION", 10)
APPENDER_COUNT, VARIANT = get_option("APPENDERS", 3), get_option("VARIANT", "link")


def append_record(path):
    with open(path, "a") as log:
        log.write("record\n")


def change_names(path):
    if VARIANT == "link":
        os.link(path, path + ".snapshot")
        os.unlink(path + ".snapshot")
    elif VARIANT == "unlink":
        os.unlink(path)
    else:
        os.rename(path, path + ".1")


def run_scenario(cluster):
    directory = cluster.get_path(0, "logs/" if IS_CONTROL else "")
    os.makedirs(directory, exist_ok=True)
    path = directory + "log"
    write_file(path)
    appenders = [cluster.start_child(measure_calls, lambda: append_record(path), DURATION) for _ in range(APPENDER_COUNT)]
    children = {
        "change": cluster.start_child(measure_calls, lambda: change_names(path), DURATION, 0.005),
        "unrelated": cluster.start_child(measure_calls, lambda: create_and_unlink(directory + "other"), DURATION, 0.05),
    }
    results = {name: cluster.wait_for_result(child) for name, child in children.items()}
    results["append"] = max(map(cluster.wait_for_result, appenders), key=lambda result: result["max"])
    print(
        *(f"{name}: count={result['count']} max_ms={result['max']:.0f} errors={result['errors']}" for name, result in results.items()),
        sep=", ",
    )
    return int(any(result["max"] > 1900 for result in results.values()))


try:
    with Cluster(1, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
