#!/usr/bin/python3
# reproduction: bug=queues-3 set=long expected=pass
"""queues-3, B6, B9: an io_uring append gives EOPNOTSUPP, or EIO with O_DIRECT, if a completed write had its data beyond the file's end.

One queue writes 2 MiB of zeros, truncates the file, writes 1 MiB, and appends 4 KiB of zeros while another client appends.
The first mount is paused for 0.6 s, only to order the two appends. CONTROL=1 leaves out the write of 2 MiB.
"""
import mmap
import os
import signal
import threading
import time

from harness import Cluster, get_option, run_scenario_and_exit
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE, RECORD_SIZE = 1 << 20, 4096


def append_concurrently(cluster, open_flags):
    """Return the result of the io_uring append."""
    ring, zeros, name = Ring(), mmap.mmap(-1, 2 * BLOCK_SIZE), f"file{open_flags}"
    descriptor = os.open(cluster.get_path(0, name), os.O_WRONLY | os.O_CREAT | open_flags)
    for size in [BLOCK_SIZE] if get_option("CONTROL", 0) else [2 * BLOCK_SIZE, BLOCK_SIZE]:
        os.ftruncate(descriptor, 0)
        assert ring.run_request(OP_WRITE, descriptor, get_address(zeros), size, 0) == size
    os.fsync(descriptor)
    other_descriptor = os.open(cluster.get_path(1, name), os.O_WRONLY | os.O_APPEND)
    cluster.send_signal("client0", signal.SIGSTOP)
    threading.Timer(0.6, cluster.send_signal, ("client0", signal.SIGCONT)).start()
    other_append = threading.Thread(target=os.write, args=(other_descriptor, b"b" * RECORD_SIZE))
    other_append.start()
    time.sleep(0.3)
    result = ring.run_request(OP_WRITE, descriptor, get_address(zeros), RECORD_SIZE, 0, operation_flags=os.RWF_APPEND)
    other_append.join()
    return result


def check_appends():
    with Cluster(2, options=("--identity", "client")) as cluster:
        results = [cluster.wait_for_result(cluster.start_child(append_concurrently, cluster, flags)) for flags in (0, os.O_DIRECT)]
    if None in results:
        raise RuntimeError(f"append_concurrently returned {results}")
    return results != [RECORD_SIZE] * 2, f"results of the append without and with O_DIRECT: {results}"


run_scenario_and_exit(check_appends)
