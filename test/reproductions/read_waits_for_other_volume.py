#!/usr/bin/python3
# reproduction: bug=mapping-9 set=long expected=longest_pread_seconds=[0-4]\.\d+ longest_read_seconds=
"""mapping-9: a preadv on a healthy volume blocks while another thread's mmap waits for another, paused server.

A third thread calls pread, which must not block. CONTROL=1 leaves the mmap out.
"""
import concurrent.futures
import ctypes
import mmap
import os
import signal
import sys
import threading
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, PAUSE_SECONDS = get_option("CONTROL", 0), 10
is_ready = mmap.mmap(-1, 1)
libc = ctypes.CDLL(None)
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_void_p, [
    ctypes.c_void_p,
    ctypes.c_size_t,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_long,
]


def measure_longest_call(call):
    longest, end = 0, time.monotonic() + 4
    while (start := time.monotonic()) < end:  # it allocates no memory, which would wait on a local disk too
        call()
        longest = max(longest, time.monotonic() - start)
    return longest


def measure_longest_read(cluster):
    healthy, mapped = os.open(cluster.get_path(0, "file"), os.O_RDONLY), os.open(cluster.get_path(0, "file", 1), os.O_RDWR)
    mapping, buffer = mmap.mmap(mapped, 0), bytearray(100)
    mapping[0] = 1
    pool, pread_buffer = concurrent.futures.ThreadPoolExecutor(2), ctypes.create_string_buffer(100)
    reads = [lambda: libc.pread(healthy, pread_buffer, 100, 0), lambda: os.preadv(healthy, [buffer], 0)]
    calls = [pool.submit(measure_longest_call, read) for read in reads]
    if not IS_CONTROL:
        threading.Timer(1.5, libc.mmap, (None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, mapped, 0)).start()
    is_ready[0] = 1
    return [call.result() for call in calls]


def run_scenario(cluster):
    for volume_index in range(2):
        write_file(cluster.get_path(0, "file", volume_index), b"a" * 4096)
    reader = cluster.start_child(measure_longest_read, cluster)
    while not is_ready[0]:
        time.sleep(0.01)
    cluster.send_signal("server1", signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    cluster.send_signal("server1", signal.SIGCONT)
    longest_pread, longest = cluster.wait_for_result(reader)
    print(f"longest_pread_seconds={longest_pread:.2f} longest_read_seconds={longest:.2f}")
    return int(max(longest_pread, longest) > PAUSE_SECONDS / 2)


try:
    with Cluster(1, 2, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
