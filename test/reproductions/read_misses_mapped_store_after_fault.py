#!/usr/bin/env python3
# reproduction: bug=mount-12 set=quick expected=pass
"""A process stores to a shared mapping under flock and unlocks. After a fault, a process on another
mount takes the lock, and read(2) returns the bytes from before the store, with no error.

Usage: read_misses_mapped_store_after_fault.py NELFS_BINARY. FAULT is restart (default: SIGKILL and
start of the server), switch (`volume switch` of a mirrored volume) or client (the first mount pauses
for 6 s). CONTROL=1 leaves out the fault.
"""
import fcntl
import mmap
import os
import signal
import sys
import time

from harness import Cluster, get_option, write_file

FILE_COUNT, FILE_SIZE, ROUND_COUNT = 4, 256 << 10, 3
FAULT = "none" if get_option("CONTROL", 0) else get_option("FAULT", "restart")


def store_and_wait(paths, value, ready_descriptor):
    mappings = []
    for path in paths:
        descriptor = os.open(path, os.O_RDWR)
        mappings.append(mmap.mmap(descriptor, FILE_SIZE))
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mappings[-1][:] = value * FILE_SIZE
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.write(ready_descriptor, b"1")
    time.sleep(120)


def read_last_byte(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    value = os.pread(descriptor, 1, FILE_SIZE - 1)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return value.decode()


def count_stale_reads(cluster, round_index):
    names = [f"file-{round_index}-{index}" for index in range(FILE_COUNT)]
    for name in names:
        write_file(cluster.get_path(0, name), b"o" * FILE_SIZE)
    descriptors = [os.open(cluster.get_path(1, name), os.O_RDONLY) for name in names]
    ready_descriptor, writer_descriptor = os.pipe()
    writer = cluster.start_child(store_and_wait, [cluster.get_path(0, name) for name in names], b"n", writer_descriptor)
    os.close(writer_descriptor)
    if not os.read(ready_descriptor, 1):
        raise RuntimeError("the writer failed")
    if FAULT == "restart":
        cluster.send_signal("server0", signal.SIGKILL)
    elif FAULT == "client":
        cluster.send_signal("client0", signal.SIGSTOP)
    elif FAULT == "switch":
        cluster.run_admin("volume", "switch", "vol0").check_returncode()
    readers = [cluster.start_child(read_last_byte, descriptor) for descriptor in descriptors]
    if FAULT == "restart":
        cluster.run_command("start", "server0")
    elif FAULT == "client":
        time.sleep(6)
        cluster.send_signal("client0", signal.SIGCONT)
    values = [cluster.wait_for_result(reader) for reader in readers]
    cluster.kill_child(writer)
    if (final_values := [read_last_byte(descriptor) for descriptor in descriptors]) != ["n"] * FILE_COUNT:
        raise RuntimeError(f"the files finally end with {final_values}, expected 'n'")
    if FAULT == "switch":
        cluster.run_admin("volume", "wait-sync", "vol0").check_returncode()
    return values.count("o")


try:
    is_mirrored = get_option("FAULT", "restart") == "switch"
    with Cluster(server_count=1 + is_mirrored, options=["--replicas", str(1 + is_mirrored)]) as cluster:
        stale_count = sum(count_stale_reads(cluster, round_index) for round_index in range(ROUND_COUNT))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
print(f"{'BUG' if stale_count else 'OK'}: {stale_count} of {FILE_COUNT * ROUND_COUNT} locked reads returned the old data (fault: {FAULT})")
sys.exit(int(stale_count > 0))
