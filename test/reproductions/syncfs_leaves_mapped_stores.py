#!/usr/bin/python3
# reproduction: bug=pages-2 set=long expected=returned_during_pause=True
"""pages-2: syncfs succeeds while the server is paused and lacks the stores to a shared mapping."""
import ctypes
import mmap
import os
import signal
import sys
import threading
import traceback

from harness import Cluster, write_file


def store_and_sync(cluster):
    descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:3] = b"new"
    cluster.send_signal("server0", signal.SIGSTOP)
    resumption = threading.Timer(3, cluster.send_signal, ("server0", signal.SIGCONT))
    resumption.start()
    result = ctypes.CDLL(None).syncfs(descriptor)
    is_paused = resumption.is_alive()
    resumption.join()
    return result, is_paused


def run_scenario(cluster):
    write_file(cluster.get_path(0, "file"), b"old")
    result, is_paused = cluster.wait_for_result(cluster.start_child(store_and_sync, cluster))
    return result == 0 and is_paused, f"syncfs={result} returned_during_pause={is_paused}"


try:
    with Cluster(1) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
