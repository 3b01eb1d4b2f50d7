#!/usr/bin/python3
# reproduction: bug=limits-3 set=long expected=pass
"""Two clients that each write with many threads to files that the other has mapped and changed deadlock each other.

No fault is injected. CONTROL=1 uses 48 threads on each client, which is below the 64 mutation slots of a session.
"""
import mmap
import os
import signal
import sys
import threading
import time

from harness import Cluster, format_error, get_option, write_file

THREAD_COUNT = 48 if get_option("CONTROL", 0) else get_option("THREAD_COUNT", 200)


def wait_for_path(path):
    while not os.path.exists(path):
        time.sleep(0.01)


def run_client(cluster, own_index):
    signal.alarm(120)
    own_descriptors = [os.open(cluster.get_path(own_index, f"{own_index}-{index}"), os.O_RDWR) for index in range(THREAD_COUNT)]
    other_descriptors = [os.open(cluster.get_path(own_index, f"{1 - own_index}-{index}"), os.O_WRONLY) for index in range(THREAD_COUNT)]
    mappings = [mmap.mmap(descriptor, 4096) for descriptor in own_descriptors]
    for mapping in mappings:
        mapping[0:1] = b"M"
    outcomes, latencies, barrier = {}, [], threading.Barrier(THREAD_COUNT + 1)

    def write_byte(descriptor):
        barrier.wait()
        start = time.monotonic()
        try:
            os.pwrite(descriptor, b"W", 1)
            outcome = "ok"
        except OSError as error:
            outcome = format_error(error)
        latencies.append(time.monotonic() - start)
        outcomes[outcome] = outcomes.get(outcome, 0) + 1

    threads = [threading.Thread(target=write_byte, args=(descriptor,)) for descriptor in other_descriptors]
    for thread in threads:
        thread.start()
    write_file(f"{cluster.local_directory}/ready{own_index}")
    wait_for_path(f"{cluster.local_directory}/ready{1 - own_index}")
    time.sleep(1.1 - time.time() % 1 + 1)  # both clients start in the same millisecond
    barrier.wait()
    for thread in threads:
        thread.join()
    sync_errors = {}
    for mapping in mappings:
        try:
            mapping.flush()
        except OSError as error:
            sync_errors[format_error(error)] = sync_errors.get(format_error(error), 0) + 1
    return {"writes": outcomes, "max_seconds": round(max(latencies), 1), "msync_errors": sync_errors}


def run_test():
    with Cluster(client_count=3, image_size=1 << 30) as cluster:
        names = [f"{client_index}-{index}" for client_index in range(2) for index in range(THREAD_COUNT)]
        for name in names:
            write_file(cluster.get_path(2, name), bytes(4096))
        time.sleep(get_option("SETTLE_TIME", 0))
        children = [cluster.start_child(run_client, cluster, index) for index in range(2)]
        results = [cluster.wait_for_result(child) for child in children]
        print(*results, sep="\n")
        time.sleep(3)
        lost_store_count = 0
        for name in names:
            with open(cluster.get_path(2, name), "rb") as source:
                lost_store_count += source.read(1) != b"M"
    failed_count = sum(THREAD_COUNT - result["writes"].get("ok", 0) for result in results)
    print(f"failed_write_count={failed_count} lost_store_count={lost_store_count}")
    return int(failed_count + lost_store_count > 0)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
