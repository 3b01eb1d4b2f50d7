#!/usr/bin/python3
# reproduction: bug=pages-1 set=long expected=loaded=old
"""pages-1: after a mount has died with stores that no lock covers, another client's mapping shows the older bytes."""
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


def load_around_death(cluster):
    mapping = mmap.mmap(os.open(cluster.get_path(1, "file"), os.O_RDONLY), 0, prot=mmap.PROT_READ)
    assert mapping[:3] == b"old"
    os.kill(os.getpid(), signal.SIGSTOP)
    return mapping[:3].decode()


def run_scenario(cluster):
    write_file(cluster.get_path(1, "file"), b"old")
    survivor = cluster.start_child(load_around_death, cluster)
    os.waitid(os.P_PID, survivor[0], os.WSTOPPED)
    start_owner(cluster)
    cluster.send_signal("client0", signal.SIGKILL)
    cluster.run_command("start", "client0")
    os.stat(cluster.get_path(0, "file"))  # The new mount's session ends the old one.
    os.kill(survivor[0], signal.SIGCONT)
    loaded = cluster.wait_for_result(survivor) or "SIGBUS"
    return loaded == "old", f"loaded={loaded}"


try:
    with Cluster(2) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
