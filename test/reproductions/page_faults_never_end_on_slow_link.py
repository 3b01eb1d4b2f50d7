#!/usr/bin/python3
# reproduction: bug=faults-4 set=long expected=pass
"""faults-4: page faults whose replies queue for over 2 s on the link are repeated indefinitely.

It runs in a network namespace of its own, whose loopback device is limited to MEGABITS per second. PROCESS_COUNT
processes on one mount each map a file of their own, of 2 MiB, and load its first byte.
CONTROL=1 reads the first MiB with pread instead. ACCESS=readonly maps an O_RDONLY descriptor.
"""
import mmap
import multiprocessing
import os
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

ACCESS = "pread" if get_option("CONTROL", 0) else get_option("ACCESS", "writable")
MEGABITS = get_option("MEGABITS", 10)
PROCESS_COUNT = get_option("PROCESS_COUNT", 8)
TIMEOUT_SECONDS = get_option("TIMEOUT_SECONDS", 20)
FILE_SIZE = 2 << 20


def load_first_byte(path, barrier, done_count):
    descriptor = os.open(path, os.O_RDWR if ACCESS == "writable" else os.O_RDONLY)
    mapping = mmap.mmap(descriptor, FILE_SIZE, prot=mmap.PROT_READ)
    barrier.wait()
    value = os.pread(descriptor, 1 << 20, 0)[0] if ACCESS == "pread" else mapping[0]
    with done_count.get_lock():
        done_count.value += value == ord("d")


def read_sent_size():
    with open("/proc/net/dev") as devices:
        return next(int(line.split()[1]) for line in devices if line.split()[0] == "lo:")


def run_scenario(cluster):
    for index in range(PROCESS_COUNT):
        write_file(cluster.get_path(1, f"data{index}"), b"d" * FILE_SIZE)
    barrier, done_count = multiprocessing.Barrier(PROCESS_COUNT + 1), multiprocessing.Value("i", 0)
    children = [
        cluster.start_child(load_first_byte, cluster.get_path(0, f"data{index}"), barrier, done_count) for index in range(PROCESS_COUNT)
    ]
    subprocess.run(f"tc qdisc add dev lo root tbf rate {MEGABITS}mbit burst 64kb latency 100ms".split(), check=True)
    barrier.wait(60)
    start, start_size = time.monotonic(), read_sent_size()
    while done_count.value < PROCESS_COUNT and time.monotonic() - start < TIMEOUT_SECONDS:
        time.sleep(0.1)
    seconds, sent_size, finished_count = time.monotonic() - start, read_sent_size() - start_size, done_count.value
    subprocess.run("tc qdisc del dev lo root".split(), check=True)
    for child in children:
        cluster.wait_for_result(child)
    print(
        f"finished={finished_count}/{PROCESS_COUNT} seconds={seconds:.1f} transferred_mib={sent_size >> 20} needed_mib={PROCESS_COUNT}"
        f" finished_without_limit={done_count.value}"
    )
    return int(finished_count < PROCESS_COUNT)


if "PARENT_NETWORK_NAMESPACE" not in os.environ:
    os.environ["PARENT_NETWORK_NAMESPACE"] = os.readlink("/proc/self/ns/net")
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
try:
    if os.readlink("/proc/self/ns/net") == os.environ["PARENT_NETWORK_NAMESPACE"]:
        raise RuntimeError("the network namespace is the parent's")
    subprocess.run("ip link set lo up mtu 9000".split(), check=True)
    with Cluster(2, 1, image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
