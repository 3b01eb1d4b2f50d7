#!/usr/bin/python3
# reproduction: bug=mapping-5 set=long expected=pass
"""mapping-5: after a mount is stopped with SIGTERM during a SQLite transaction, every new connection on other mounts dies of SIGBUS.

No store is lost. It lasts as long as any idle connection exists. FAULT=kill kills and evicts the mount.
VARIANT=load uses no SQLite: the stopped mount's program holds a write lock, and has only loaded from its mapping.
CONTROL=1 releases the write lock before the stop.
"""
import fcntl
import mmap
import os
import signal
import sqlite3
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, FAULT, VARIANT = get_option("CONTROL", 0), get_option("FAULT", "term"), get_option("VARIANT", "sqlite")
ready_flags = mmap.mmap(-1, 2)


def hold_file(path, client_index):
    """Client 1 keeps a shared lock, and client 0 a write lock."""
    if VARIANT == "sqlite":
        connection = sqlite3.connect(path, isolation_level=None)
        if client_index == 1:
            connection.executescript("pragma journal_mode=wal; create table jobs(id); insert into jobs values(1)")
        else:
            connection.executescript("begin immediate; insert into jobs values(2);" + ("rollback" if IS_CONTROL else ""))
    elif client_index == 1:
        write_file(path, b"\1" * 4096)
        fcntl.lockf(os.open(path, os.O_RDONLY), fcntl.LOCK_SH, 1, 100)
    else:
        descriptor = os.open(path, os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_SH if IS_CONTROL else fcntl.LOCK_EX, 1, 0)
        mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
        mapping[0]
    ready_flags[client_index] = 1
    time.sleep(300)


def read_value(path):
    if VARIANT == "sqlite":
        return sqlite3.connect(path).execute("select count(*) from jobs").fetchone()[0]
    return mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]


def wait_until(is_done):
    end = time.monotonic() + 60
    while not is_done():
        if time.monotonic() > end:
            raise TimeoutError("the condition is false after 60 s")
        time.sleep(0.02)


def run_scenario(cluster):
    holders = {}
    for index in (1, 0):
        holders[index] = cluster.start_child(hold_file, cluster.get_path(index, "shared"), index)
        wait_until(lambda: ready_flags[index])
    cluster.send_signal("client0", signal.SIGTERM if FAULT == "term" else signal.SIGKILL)
    wait_until(lambda: not cluster.read_status("client0", "VmRSS"))
    cluster.kill_child(holders[0])
    if FAULT == "kill":
        cluster.run_admin("evict", "client0", "--force").check_returncode()
    results = []
    for delay in (0, 12):
        time.sleep(delay)
        results.append(cluster.wait_for_result(cluster.start_child(read_value, cluster.get_path(1, "shared"))) or "killed by a signal")
    print(f"variant={VARIANT} fault={FAULT} results_after_0_and_12_seconds={results}")
    return int(results != [1, 1])


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
