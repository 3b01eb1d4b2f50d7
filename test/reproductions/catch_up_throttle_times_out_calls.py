#!/usr/bin/python3
# reproduction: bug=mirror-6 set=long expected=pass
"""The throttle of a catch-up makes calls on a healthy primary fail with ETIMEDOUT.

4,000 threads each write 4 KiB about every 3 s. The standby is slow: it is stopped for 90% of the time while it catches up.
At the floor of 100 mutations a second, a call waits 40 s for its turn. CONTROL=1 leaves the standby down.
"""
import os
import random
import signal
import sys
import threading
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL, CLIENT_COUNT = get_option("CONTROL", 0), 8
THREAD_COUNT, DURATION, BLOCK = 500, get_option("DURATION", 70), b"x" * 4096


def run_writers(directory, ready_path, stop_path):
    os.mkdir(directory)
    descriptors = [os.open(f"{directory}/f{index}", os.O_WRONLY | os.O_CREAT) for index in range(THREAD_COUNT)]
    totals, is_started, is_stopped = {"count": 0, "max_seconds": 0, "errors": {}}, threading.Event(), threading.Event()

    def write_repeatedly(descriptor):
        is_started.wait()
        while not is_stopped.wait(random.uniform(0, 6)):
            start = time.monotonic()
            try:
                os.pwrite(descriptor, BLOCK, 0)
                totals["count"] += 1
            except OSError as error:
                totals["errors"][format_error(error)] = totals["errors"].get(format_error(error), 0) + 1
                return
            finally:
                totals["max_seconds"] = max(totals["max_seconds"], round(time.monotonic() - start, 1))

    threads = [threading.Thread(target=write_repeatedly, args=(descriptor,)) for descriptor in descriptors]
    for thread in threads:
        thread.start()
    is_started.set()
    write_file(ready_path)
    while not os.path.exists(stop_path):
        time.sleep(0.2)
    is_stopped.set()
    for thread in threads:
        thread.join()
    return totals


def run_scenario(cluster):
    cluster.send_signal("server1", signal.SIGKILL)
    stop_path = cluster.local_directory + "/stop"
    writers = [
        cluster.start_child(run_writers, cluster.get_path(index, f"host{index}"), f"{cluster.local_directory}/ready{index}", stop_path)
        for index in range(CLIENT_COUNT)
    ]
    deadline = time.monotonic() + 90
    while len(os.listdir(cluster.local_directory)) < CLIENT_COUNT:
        if time.monotonic() > deadline:
            raise RuntimeError("the writers did not start within 90 s")
        time.sleep(0.2)
    if not IS_CONTROL:
        cluster.run_command("start", "--no-wait", "server1")
    end = time.monotonic() + DURATION
    while time.monotonic() < end:
        if not IS_CONTROL:
            cluster.send_signal("server1", signal.SIGSTOP)
        time.sleep(0.45)
        if not IS_CONTROL:
            cluster.send_signal("server1", signal.SIGCONT)
        time.sleep(0.05)
    write_file(stop_path)
    results = [cluster.wait_for_result(writer) for writer in writers]
    print("\n".join(line for line in cluster.read_log("server0").splitlines() if "volume=vol0" in line and "standby" in line))
    error_count = sum(sum(result["errors"].values()) for result in results)
    print(
        f"writes={sum(result['count'] for result in results)} max_seconds={max(result['max_seconds'] for result in results)} "
        f"error_count={error_count} errors={sorted({name for result in results for name in result['errors']})}"
    )
    return int(error_count > 0)


try:
    with Cluster(CLIENT_COUNT, 3, ["--replicas", "2"], image_size=2 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
