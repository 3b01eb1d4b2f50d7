#!/usr/bin/python3
# reproduction: bug=mount-3 set=long expected=pass
"""A server outage of 32 s, which ends no session, discards a mapping's stores, and all that are made after it.

A process stores to page 0 of a MAP_SHARED mapping and idles. The server is paused (FAULT=pause) or killed
(FAULT=kill) for 32 s. When it answers again, the process stores to page 1, reads both pages back, and calls
munmap without msync, which is enough on a local disk. CONTROL=1 limits the outage to 10 s.
"""
import mmap
import multiprocessing
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

PAGE_SIZE, OUTAGE_TIME, FAULT = 4096, 10 if get_option("CONTROL", 0) else 32, get_option("FAULT", "kill")


def store_around_outage(path, has_stored, has_recovered):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 2 * PAGE_SIZE)
    mapping[:6] = b"before"
    has_stored.set()
    has_recovered.wait()
    mapping[PAGE_SIZE : PAGE_SIZE + 6] = b"after!"
    mapped = [mapping[offset : offset + 6].decode() for offset in (0, PAGE_SIZE)]
    mapping.close()
    return mapped


def run_outage(cluster):
    write_file(cluster.get_path(0, "table"), b"-" * 2 * PAGE_SIZE)
    has_stored, has_recovered = multiprocessing.Event(), multiprocessing.Event()
    child = cluster.start_child(store_around_outage, cluster.get_path(0, "table"), has_stored, has_recovered)
    assert has_stored.wait(30), "the first store did not finish within 30 s"
    cluster.send_signal("server0", signal.SIGKILL if FAULT == "kill" else signal.SIGSTOP)
    time.sleep(OUTAGE_TIME)
    if FAULT == "kill":
        cluster.run_command("start", "server0")
    else:
        cluster.send_signal("server0", signal.SIGCONT)
    time.sleep(6)
    os.stat(cluster.get_path(0, "table"))
    has_recovered.set()
    mapped = cluster.wait_for_result(child)
    with open(cluster.get_path(1, "table")) as table:
        content = table.read()
    return mapped, [content[offset : offset + 6] for offset in (0, PAGE_SIZE)], "the session has ended" in cluster.read_log("client0")


try:
    with Cluster(2) as cluster:
        mapped, stored, has_session_ended = run_outage(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
expected = ["before", "after!"]
print(f"mapping={mapped} file={stored}, expected {expected}; has_session_ended={has_session_ended}")
sys.exit(int(mapped != expected or stored != expected))
