#!/usr/bin/python3
# reproduction: bug=core-4 set=long expected=pass
"""core-4: threads that stat a file take the read tokens that the parts of a large write to it need. No fault is injected.

The write takes 15 s, and every read call on that mount waits 5 s at a time. CONTROL=1 stats another file.
"""
import os
import sys
import threading
import time
import traceback

from harness import Cluster, get_option, measure_calls, write_file

IS_CONTROL, THREAD_COUNT, WRITER_COUNT = get_option("CONTROL", 0), get_option("THREAD_COUNT", 160), get_option("WRITER_COUNT", 1)
WRITE_SIZE, DURATION, MAX_LATENCY_MS = get_option("WRITE_SIZE", 8 << 20), get_option("DURATION", 10), 4500


def stat_in_threads(path):
    results = []
    threads = [threading.Thread(target=lambda: results.append(measure_calls(lambda: os.stat(path), DURATION))) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return {"max": max(result["max"] for result in results), "errors": sorted({name for result in results for name in result["errors"]})}


def write_repeatedly(path):
    descriptor, data = os.open(path, os.O_WRONLY), b"x" * WRITE_SIZE
    time.sleep(1)
    return measure_calls(lambda: os.pwrite(descriptor, data, 0), DURATION - 1, 0.05)


def run_scenario(cluster):
    for name in ("image", "other", "unrelated"):
        write_file(cluster.get_path(0, name))
    children = {f"write{index}": cluster.start_child(write_repeatedly, cluster.get_path(0, "image")) for index in range(WRITER_COUNT)}
    children["stat"] = cluster.start_child(stat_in_threads, cluster.get_path(0, "other" if IS_CONTROL else "image"))
    children["unrelated"] = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(0, "unrelated")), DURATION, 0.02)
    results = {name: cluster.wait_for_result(child) for name, child in children.items()}
    print(" ".join(f"{name}: max_ms={result['max']} errors={result['errors']};" for name, result in results.items()))
    return int(any(result["max"] > MAX_LATENCY_MS or result["errors"] for result in results.values()))


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
