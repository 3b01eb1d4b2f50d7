#!/usr/bin/python3
# reproduction: bug=limits-12 set=long expected=pass
"""A mount dies of Go's limit of 10,000 threads when another client reads a file that it has both mapped and is writing.

No fault is injected. The mount briefly has 10,000 threads. CONTROL=1 leaves out the pwrite calls.
"""
import mmap
import os
import signal
import sys
import threading
import time

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
PAGE_COUNT = get_option("PAGE_COUNT", 8192)
READER_COUNT = get_option("READER_COUNT", 16)


def change_file(path, ready_path, stop_path):
    """Store to each page of a mapping, and then update the unmapped header with pwrite until stop_path exists."""
    signal.alarm(150)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, PAGE_COUNT * 4096, offset=4096)
    mapping.read()
    for offset in range(0, PAGE_COUNT * 4096, 4096):
        mapping[offset] = ord("M")
    write_file(ready_path)
    write_count = 0
    try:
        while not os.path.exists(stop_path):
            if not IS_CONTROL:
                write_count += bool(os.pwrite(descriptor, b"header", 0))
            time.sleep(0.001)
        mapping.flush()
    except OSError as error:
        return f"{format_error(error)} after {write_count} writes"
    return f"ok after {write_count} writes"


def read_file(path):
    signal.alarm(100)
    descriptor = os.open(path, os.O_RDONLY)
    threads = [threading.Thread(target=os.pread, args=(descriptor, 4096, 0)) for _ in range(READER_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def count_lost_stores(path):
    signal.alarm(100)
    with open(path, "rb") as source:
        return source.read()[4096::4096].count(0)


def run_test():
    with Cluster(image_size=1 << 30) as cluster:
        write_file(cluster.get_path(0, "table"))
        os.truncate(cluster.get_path(0, "table"), (PAGE_COUNT + 1) * 4096)
        ready_path, stop_path = cluster.local_directory + "/ready", cluster.local_directory + "/stop"
        writer = cluster.start_child(change_file, cluster.get_path(0, "table"), ready_path, stop_path)
        while not os.path.exists(ready_path):
            time.sleep(0.05)
        reader, max_thread_count = cluster.start_child(read_file, cluster.get_path(1, "table")), 0
        while os.waitid(os.P_PID, reader[0], os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
            max_thread_count = max(max_thread_count, cluster.read_status("client0", "Threads"))
            time.sleep(0.05)
        cluster.wait_for_result(reader)
        write_file(stop_path)
        print("writer:", cluster.wait_for_result(writer))
        has_crashed = "fatal error: thread exhaustion" in cluster.read_log("client0")
        if has_crashed:
            cluster.run_command("start", "client0", check=False)
        lost_count = cluster.wait_for_result(cluster.start_child(count_lost_stores, cluster.get_path(1, "table")))
    print(f"has_crashed={int(has_crashed)} max_thread_count={max_thread_count} lost_store_count={lost_count} of {PAGE_COUNT}")
    return int(has_crashed)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
