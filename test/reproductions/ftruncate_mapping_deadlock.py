#!/usr/bin/python3
# reproduction: bug=mount-4 set=long expected=pass
"""A process that grows its mapped file with ftruncate deadlocks with another mount's access to that file.

Mount 0 stores to a MAP_SHARED mapping and extends the file by one page, in a loop. Mount 1 stores to its own
mapping (PEER=mapping) or calls pwrite (PEER=write). No fault is injected. CONTROL=1 extends with pwrite.
"""
import mmap
import os
import signal
import sys
import traceback

from harness import Cluster, get_option, measure_calls, write_file

PAGE_SIZE, DURATION, PEER = 4096, get_option("DURATION", 10), get_option("PEER", "mapping")


def grow_file(path):
    descriptor, size = os.open(path, os.O_RDWR), PAGE_SIZE
    mapping = mmap.mmap(descriptor, PAGE_SIZE)

    def store_and_extend():
        nonlocal size
        mapping[0] = size // PAGE_SIZE % 256
        size += PAGE_SIZE
        if get_option("CONTROL", 0):
            os.pwrite(descriptor, b"\0", size - 1)
        else:
            os.ftruncate(descriptor, size)

    return measure_calls(store_and_extend, DURATION, 0.005)


def access_file(path):
    descriptor = os.open(path, os.O_RDWR)
    if PEER == "write":
        return measure_calls(lambda: os.pwrite(descriptor, b"x", 100), DURATION, 0.005)
    mapping = mmap.mmap(descriptor, PAGE_SIZE)
    return measure_calls(lambda: mapping.__setitem__(100, 1), DURATION, 0.005)


def wait_for_outcome(cluster, child):
    """Return the child's result, or the name of the signal that killed it."""
    status = os.waitid(os.P_PID, child[0], os.WEXITED | os.WNOWAIT)
    result = cluster.wait_for_result(child)
    return result if status.si_code == os.CLD_EXITED else {"signal": signal.Signals(status.si_status).name}


try:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "table"), bytes(PAGE_SIZE))
        children = [
            cluster.start_child(grow_file, cluster.get_path(0, "table")),
            cluster.start_child(access_file, cluster.get_path(1, "table")),
        ]
        grower, peer = outcomes = [wait_for_outcome(cluster, child) for child in children]
        assert grower and peer, f"a child raised an exception: outcomes={outcomes}"
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"grower={grower} peer={peer} (latencies in ms)")
sys.exit(int(any("signal" in outcome or outcome["errors"] or outcome["max"] > 10000 for outcome in outcomes)))
