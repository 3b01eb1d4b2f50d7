#!/usr/bin/python3
# reproduction: bug=history-12 set=long expected=pass
"""A client that overwrites a file's header misses another client's append, keeps the old size, and silently loses a store.

No fault, two clients. A thread on client1 rewrites byte 0 while client0 appends once. When both have returned and 0.3 s have
passed, client1 copies the file with copy_file_range, stores a byte in the appended part through a mapping and calls msync,
and appends under flock. CONTROL=1 leaves the thread out.
"""
import ctypes
import fcntl
import mmap
import os
import signal
import sys
import threading
import time

from harness import Cluster, get_option, write_file

TRIAL_COUNT, PAGE_SIZE, STORE_OFFSET, MS_SYNC = 60, 4096, 150, 4
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


def run_trial(cluster, name):
    """Return (whether the store is lost, whether the copy is short, whether the offset after the append is wrong)."""
    write_file(cluster.get_path(0, name), bytes(100))
    remote_log = os.open(cluster.get_path(0, name), os.O_WRONLY | os.O_APPEND)
    header, log = os.open(cluster.get_path(1, name), os.O_RDWR), os.open(cluster.get_path(1, name), os.O_WRONLY | os.O_APPEND)
    copy = os.open(cluster.get_path(1, name + "-copy"), os.O_WRONLY | os.O_CREAT)
    address = LIBC.mmap(None, ctypes.c_size_t(PAGE_SIZE), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, header, ctypes.c_long(0))
    stop_requested = threading.Event()

    def rewrite_header():
        while not stop_requested.is_set() and not get_option("CONTROL", 0):
            os.pwrite(header, b"h", 0)

    thread = threading.Thread(target=rewrite_header)
    thread.start()
    time.sleep(0.01)
    os.write(remote_log, bytes(100))
    stop_requested.set()
    thread.join()
    time.sleep(0.3)
    copied_size = 0
    while count := os.copy_file_range(header, copy, 1000):
        copied_size += count
    ctypes.memmove(address + STORE_OFFSET, b"S", 1)
    assert LIBC.msync(ctypes.c_void_p(address), ctypes.c_size_t(PAGE_SIZE), MS_SYNC) == 0
    os.fsync(header)
    fcntl.flock(log, fcntl.LOCK_EX)
    os.write(log, bytes(100))
    offset = os.lseek(log, 0, os.SEEK_CUR)
    os.close(header)
    with open(cluster.get_path(0, name), "rb") as file:
        return file.read()[STORE_OFFSET] != ord("S"), copied_size != 200, offset != 300


signal.alarm(150)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    with Cluster(2) as cluster:
        results = [cluster.wait_for_result(cluster.start_child(run_trial, cluster, f"file{index}")) for index in range(TRIAL_COUNT)]
    lost_store_count, short_copy_count, wrong_offset_count = map(sum, zip(*results))
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(
    f"lost_store_count={lost_store_count} short_copy_count={short_copy_count} wrong_offset_count={wrong_offset_count} of {TRIAL_COUNT} each"
)
sys.exit(lost_store_count + short_copy_count + wrong_offset_count > 0)
