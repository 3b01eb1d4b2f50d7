#!/usr/bin/python3
# reproduction: bug=faults-5 set=long expected=pass
"""faults-5: reads and writes give ETIMEDOUT or a short count on a slow link, while their data keeps arriving.

It runs in a network namespace of its own, whose loopback device is limited to MEGABITS per second. PROCESS_COUNT processes
on one mount each transfer SIZE_KIB of a file of their own in one call. CONTROL=1 transfers the same bytes in calls of 64 KiB.
Also: OPERATION=write (or read) PROCESS_COUNT=1 MEGABITS=3 SIZE_KIB=16000.
"""
import collections
import multiprocessing
import os
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

OPERATION = get_option("OPERATION", "read")
MEGABITS = get_option("MEGABITS", 10)
PROCESS_COUNT = get_option("PROCESS_COUNT", 40)
FILE_SIZE = get_option("SIZE_KIB", 1024) << 10
CALL_SIZE = 64 << 10 if get_option("CONTROL", 0) else FILE_SIZE


def transfer_file(path, barrier):
    descriptor = os.open(path, os.O_RDWR)
    barrier.wait()
    barrier.wait()
    try:
        for _ in range(FILE_SIZE // CALL_SIZE):
            count = len(os.read(descriptor, CALL_SIZE)) if OPERATION == "read" else os.write(descriptor, b"w" * CALL_SIZE)
            if count != CALL_SIZE:
                return "short"
        return "ok"
    except OSError as error:
        return format_error(error)


def run_scenario(cluster):
    for index in range(PROCESS_COUNT):
        write_file(cluster.get_path(1, f"data{index}"), b"d" * FILE_SIZE if OPERATION == "read" else b"")
    barrier = multiprocessing.Barrier(PROCESS_COUNT + 1)
    children = [cluster.start_child(transfer_file, cluster.get_path(0, f"data{index}"), barrier) for index in range(PROCESS_COUNT)]
    barrier.wait(60)
    subprocess.run(f"tc qdisc add dev lo root tbf rate {MEGABITS}mbit burst 64kb latency 100ms".split(), check=True)
    barrier.wait(60)
    start = time.monotonic()
    results = collections.Counter(cluster.wait_for_result(child) for child in children)
    print(f"results={dict(results)} seconds={time.monotonic() - start:.1f}")
    return int(results["ok"] != PROCESS_COUNT)


if "PARENT_NETWORK_NAMESPACE" not in os.environ:
    os.environ["PARENT_NETWORK_NAMESPACE"] = os.readlink("/proc/self/ns/net")
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
try:
    if os.readlink("/proc/self/ns/net") == os.environ["PARENT_NETWORK_NAMESPACE"]:
        raise RuntimeError("the network namespace is the parent's")
    subprocess.run("ip link set lo up mtu 1500".split(), check=True)
    with Cluster(2, 1, image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
