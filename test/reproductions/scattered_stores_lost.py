#!/usr/bin/python3
# reproduction: bug=limits-9 set=long expected=pass
"""msync of many scattered dirty pages, on one client and with no fault, gives EIO and loses the stores.

CONTROL=1 stores to the same number of adjacent pages. REPLICAS=2 mirrors the volume.
The mount is killed, and the result is 2, if its resident memory exceeds 10 GiB.
"""
import contextlib
import mmap
import os
import signal
import sys
import time

from harness import Cluster, format_error, get_option, write_file

PAGE_COUNT = get_option("PAGE_COUNT", 50000)
STRIDE = 4096 if get_option("CONTROL", 0) else 8192
REPLICA_COUNT = get_option("REPLICAS", 1)


def store_to_pages(path):
    signal.alarm(200)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, PAGE_COUNT * STRIDE)
    for offset in range(0, PAGE_COUNT * STRIDE, 1 << 20):
        mapping[offset : offset + (1 << 20)]
    for offset in range(0, PAGE_COUNT * STRIDE, STRIDE):
        mapping[offset] = ord("M")
    start, outcomes = time.monotonic(), []
    for _ in range(2):
        try:
            mapping.flush()
            outcomes.append("ok")
        except OSError as error:
            outcomes.append(format_error(error))
        print(f"msync gives {outcomes[-1]} after {time.monotonic() - start:.1f} s")
        time.sleep(3)
    mapping.close()
    with contextlib.suppress(OSError):
        os.close(descriptor)
    return outcomes


def count_lost_stores(path):
    signal.alarm(100)
    lost_count = 0
    with open(path, "rb", buffering=0) as source:
        while block := source.read(1 << 20):
            lost_count += block[::STRIDE].count(0)
    return lost_count


def run_test():
    with Cluster(server_count=2 * REPLICA_COUNT - 1, options=["--replicas", str(REPLICA_COUNT)], image_size=1 << 30) as cluster:
        write_file(cluster.get_path(0, "table"))
        os.truncate(cluster.get_path(0, "table"), PAGE_COUNT * STRIDE)
        child, max_memory = cluster.start_child(store_to_pages, cluster.get_path(0, "table")), 0
        while os.waitid(os.P_PID, child[0], os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
            max_memory = max(max_memory, cluster.read_status("client0", "VmRSS") >> 10)
            if max_memory > 10 << 10:
                cluster.send_signal("client0", signal.SIGKILL)
                raise RuntimeError(f"the mount has {max_memory} MiB")
            time.sleep(0.05)
        outcomes = cluster.wait_for_result(child)
        lost_count = cluster.wait_for_result(cluster.start_child(count_lost_stores, cluster.get_path(1, "table")))
    print(f"msync={','.join(outcomes)} lost_store_count={lost_count} of {PAGE_COUNT} mount_max_MiB={max_memory}")
    return int(lost_count > 0 or outcomes[0] != "ok")


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
