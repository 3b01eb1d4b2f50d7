#!/usr/bin/python3
# reproduction: bug=realwork-4 set=long expected=mtime_while_paused=1$
"""realwork-4: stat shows the mtime from before a store while the client that has made it is paused."""
import mmap
import os
import signal
import sys
import traceback

from harness import Cluster, write_file


def store_and_wait(path, ready):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[:3] = b"new"
    os.write(ready, b"1")
    signal.pause()


def start_owner(cluster):
    reader, writer = os.pipe()
    cluster.start_child(store_and_wait, cluster.get_path(0, "file"), writer)
    os.close(writer)
    assert os.read(reader, 1) == b"1", "the store failed"


def run_scenario(cluster):
    write_file(cluster.get_path(1, "file"), b"old")
    os.utime(cluster.get_path(1, "file"), (1, 1))
    start_owner(cluster)
    cluster.send_signal("client0", signal.SIGSTOP)
    try:
        silent_time = os.stat(cluster.get_path(1, "file")).st_mtime
    finally:
        cluster.send_signal("client0", signal.SIGCONT)
    return silent_time == 1, f"mtime_while_paused={silent_time:.0f}"


try:
    with Cluster(2) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
