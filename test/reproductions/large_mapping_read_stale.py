#!/usr/bin/python3
# reproduction: bug=limits-8 set=long expected=pass
"""A read returns old data, with no error, if another client has many dirty pages in a shared mapping of the file.

No fault is injected. CONTROL=1 stores to 256 pages. DELAY sets the cluster's --delay, as a network's latency.
"""
import mmap
import os
import signal
import sys
import time

from harness import Cluster, format_error, get_option, write_file

PAGE_COUNT = 256 if get_option("CONTROL", 0) else get_option("PAGE_COUNT", 32768)
DELAY = get_option("DELAY", "1ms")
LAST_OFFSET = (PAGE_COUNT - 1) * 4096


def store_to_pages(path, ready_path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, PAGE_COUNT * 4096)
    mapping.read()
    for offset in range(0, PAGE_COUNT * 4096, 4096):
        mapping[offset] = ord("M")
    write_file(ready_path)
    time.sleep(300)


def read_last_page(descriptor):
    start = time.monotonic()
    try:
        outcome = os.pread(descriptor, 1, LAST_OFFSET).hex()
    except OSError as error:
        outcome = format_error(error)
    print(f"pread of the last page gives {outcome} after {time.monotonic() - start:.1f} s; expected 4d")
    return outcome


def run_test():
    signal.alarm(240)
    with Cluster(options=["--delay", DELAY], image_size=1 << 30) as cluster:
        write_file(cluster.get_path(0, "table"))
        os.truncate(cluster.get_path(0, "table"), PAGE_COUNT * 4096)
        ready_path = cluster.local_directory + "/ready"
        cluster.start_child(store_to_pages, cluster.get_path(0, "table"), ready_path)
        while not os.path.exists(ready_path):
            time.sleep(0.05)
        descriptor = os.open(cluster.get_path(1, "table"), os.O_RDONLY)
        outcomes = [read_last_page(descriptor) for _ in range(2)]
        os.close(descriptor)
    print(f"first_read={outcomes[0]} second_read={outcomes[1]}")
    return int(outcomes != ["4d", "4d"])


signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
