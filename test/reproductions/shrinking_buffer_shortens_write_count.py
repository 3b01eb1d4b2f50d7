#!/usr/bin/python3
# reproduction: bug=traces-8 set=long expected=count=2097152 size=4194304
"""traces-8: a large write whose buffer's end becomes unreadable during the call is applied whole, but returns a short count."""
import ctypes
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, run_scenario_and_exit

BUFFER_SIZE, READABLE_SIZE = 4 << 20, 2 << 20


def run_scenario():
    buffer = mmap.mmap(-1, BUFFER_SIZE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    with Cluster(1) as cluster, ThreadPoolExecutor() as executor, open(cluster.get_path(0, "file"), "ab", buffering=0) as output:
        cluster.send_signal("server0", signal.SIGSTOP)
        write = executor.submit(output.write, buffer)
        time.sleep(3)  # the mount reads the whole buffer
        result = ctypes.CDLL(None).mprotect(ctypes.c_void_p(address + READABLE_SIZE), ctypes.c_size_t(BUFFER_SIZE - READABLE_SIZE), 0)
        cluster.send_signal("server0", signal.SIGCONT)
        assert result == 0, "mprotect failed"
        count, size = write.result(), os.fstat(output.fileno()).st_size
    return count != size, f"count={count} size={size}"


run_scenario_and_exit(run_scenario)
