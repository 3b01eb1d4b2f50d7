#!/usr/bin/python3
# reproduction: bug=outages-8 set=long expected=is_late=True
"""outages-8: mlock of a mapping, and mmap with MAP_POPULATE, wait for the whole of an outage. CALL is mlock or mmap."""
import ctypes
import mmap
import os
import signal
import time

from harness import Cluster, get_option, run_scenario_and_exit, write_file

TIME_LIMIT, OUTAGE_SECONDS, FILE_SIZE = 30, 45, 4096


def populate_in_outage(cluster: Cluster, path: str) -> tuple[float, float]:
    libc, descriptor = ctypes.CDLL(None), os.open(path, os.O_RDONLY)
    libc.mmap.restype = ctypes.c_void_p

    def map_file(flags: int) -> ctypes.c_void_p:
        return ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(FILE_SIZE), mmap.PROT_READ, flags, descriptor, ctypes.c_long(0)))

    address = map_file(mmap.MAP_SHARED)
    cluster.send_signal("server0", signal.SIGSTOP)
    time.sleep(1)
    start = time.monotonic()
    if get_option("CALL", "mlock") == "mlock":
        libc.mlock(address, ctypes.c_size_t(FILE_SIZE))
    else:
        map_file(mmap.MAP_SHARED | mmap.MAP_POPULATE)
    return time.monotonic() - start, time.process_time()


def run_scenario() -> tuple[bool, str]:
    with Cluster(1) as cluster:
        write_file(path := cluster.get_path(0, "file"), b"x" * FILE_SIZE)
        child = cluster.start_child(populate_in_outage, cluster, path)
        time.sleep(OUTAGE_SECONDS)
        cluster.send_signal("server0", signal.SIGCONT)
        seconds, cpu_seconds = cluster.wait_for_result(child)
    return seconds > TIME_LIMIT, f"is_late={seconds > TIME_LIMIT} seconds={seconds:.1f} cpu_seconds={cpu_seconds:.1f}"


run_scenario_and_exit(run_scenario)
