#!/usr/bin/python3
# reproduction: bug=client-6 set=long expected=wrong_size_count=[1-9]
"""client-6: after a truncation has overlapped the appends of two other clients, one of them briefly keeps a higher size."""
import concurrent.futures
import fcntl
import os
import random
import struct
import sys
import termios
import time
import traceback

from harness import Cluster


def call_after_delay(function, *arguments):
    time.sleep(random.random() * 0.003)
    function(*arguments)


def read_cached_size(descriptor):
    return os.lseek(descriptor, 0, os.SEEK_SET) + struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def run_scenario(cluster):
    descriptors = [os.open(cluster.get_path(index, "log"), os.O_RDWR | os.O_APPEND | os.O_CREAT) for index in range(3)]
    calls = [(os.ftruncate, descriptors[0], 0)] + [(os.write, descriptor, b"record") for descriptor in descriptors[1:]]
    round_count, wrong_count, end = 0, 0, time.monotonic() + 10
    with concurrent.futures.ThreadPoolExecutor(len(calls)) as pool:
        while time.monotonic() < end:
            for future in [pool.submit(call_after_delay, *call) for call in calls]:
                future.result()
            cached_sizes = set(map(read_cached_size, descriptors))
            round_count, wrong_count = round_count + 1, wrong_count + (cached_sizes != {os.fstat(descriptors[0]).st_size})
    for descriptor in descriptors:
        os.close(descriptor)
    return wrong_count > 0, f"rounds={round_count} wrong_size_count={wrong_count}"


try:
    with Cluster(3) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
