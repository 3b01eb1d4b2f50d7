#!/usr/bin/python3
# reproduction: bug=limits-10 set=long expected=pass
"""A program that grows a large file with posix_fallocate(fd, 0, size) once a second keeps a catch-up from ending,
and the whole volume stays throttled to 100 mutations a second.

CONTROL=1 allocates only the new part: posix_fallocate(fd, old_size, 1 MiB). It needs 3 GB of disk.
"""
import os
import signal
import subprocess
import sys
import time

from harness import Cluster, get_option, measure_calls, write_file

IS_CONTROL = get_option("CONTROL", 0)
FILE_SIZE = get_option("FILE_MEBIBYTES", 1400) << 20
STEP_SIZE = 1 << 20


def grow_file(path):
    descriptor, size = os.open(path, os.O_WRONLY), FILE_SIZE
    while True:
        os.posix_fallocate(descriptor, *((size, STEP_SIZE) if IS_CONTROL else (0, size + STEP_SIZE)))
        size += STEP_SIZE
        time.sleep(1)


def fill_file(path):
    signal.alarm(200)
    block = os.urandom(STEP_SIZE // 2)
    with open(path, "wb", buffering=0) as output:
        for _ in range(FILE_SIZE // len(block)):
            output.write(block)
    return True


def measure_mutation_rate(cluster):
    """Return the chmod calls per second of 4 processes."""
    paths = [cluster.get_path(1, f"probe{index}") for index in range(4)]
    for path in paths:
        write_file(path)
    children = [cluster.start_child(measure_calls, lambda path=path: os.chmod(path, 0o644), 3) for path in paths]
    return sum(cluster.wait_for_result(child)["count"] for child in children) // 3


def wait_for_sync(cluster, timeout):
    try:
        return cluster.run_admin("volume", "wait-sync", "vol0", timeout=timeout).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def run_test():
    with Cluster(client_count=2, server_count=3, options=["--replicas", "2"], image_size=3 << 30) as cluster:
        cluster.send_signal("server1", signal.SIGKILL)  # the standby of vol0
        if not cluster.wait_for_result(cluster.start_child(fill_file, cluster.get_path(0, "database"))):
            raise RuntimeError("fill_file failed")
        grower = cluster.start_child(grow_file, cluster.get_path(0, "database"))
        cluster.run_command("start", "server1", "--no-wait")
        start = time.monotonic()
        is_in_sync = wait_for_sync(cluster, get_option("SYNC_TIMEOUT", 120))
        print(f"in sync: {is_in_sync}, after {time.monotonic() - start:.0f} s")
        rate = measure_mutation_rate(cluster)
        print(*[line[:200] for line in cluster.run_admin("status").stdout.splitlines() if line.startswith("vol0")])
        cluster.kill_child(grower)
        if not is_in_sync:
            start = time.monotonic()
            print(
                f"after the program has ended, in sync: {wait_for_sync(cluster, get_option('SYNC_TIMEOUT', 120))}, after {time.monotonic() - start:.0f} s"
            )
    print(f"is_in_sync={int(is_in_sync)} mutations_per_second={rate}")
    return int(not is_in_sync)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
