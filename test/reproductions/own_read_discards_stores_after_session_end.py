#!/usr/bin/python3
# reproduction: bug=mapping-6 set=long expected=pass
"""mapping-6: after a session's end, the mount's own pread of other bytes discards its unwritten stores.

The mount is paused and evicted, which stands for a lease expiry. No other client uses the file. CONTROL=1 makes no pread.
"""
import contextlib
import mmap
import os
import signal
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL, STORED_SIZE = get_option("CONTROL", 0), 1 << 20
flags = mmap.mmap(-1, 2)
HAS_STORED, MUST_STOP = 0, 1


def store_and_read(path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:STORED_SIZE] = b"b" * STORED_SIZE
    flags[HAS_STORED] = 1
    while not flags[MUST_STOP]:
        if not IS_CONTROL:
            with contextlib.suppress(OSError):  # it may report the loss
                os.pread(descriptor, 1, 3 * STORED_SIZE)
        time.sleep(0.2)
    try:
        mapping.flush()
    except OSError as error:
        return format_error(error)
    return "ok"


def run_scenario(cluster):
    write_file(cluster.get_path(0, "file"), b"a" * 4 * STORED_SIZE)
    program = cluster.start_child(store_and_read, cluster.get_path(0, "file"))
    while not flags[HAS_STORED]:
        time.sleep(0.01)
    cluster.send_signal("client0", signal.SIGSTOP)
    try:
        time.sleep(0.5)
        cluster.run_admin("evict", "client0", "--force").check_returncode()
    finally:
        cluster.send_signal("client0", signal.SIGCONT)
    time.sleep(3)
    flags[MUST_STOP] = 1
    result = cluster.wait_for_result(program)
    with open(cluster.get_path(1, "file"), "rb") as stored:
        lost_size = STORED_SIZE - stored.read().count(b"b")
    print(f"msync={result} lost_bytes={lost_size}")
    return int(lost_size > 0)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
