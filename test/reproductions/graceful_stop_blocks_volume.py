#!/usr/bin/python3
# reproduction: bug=history-6 set=long expected=pass
"""A graceful restart (SIGTERM) of an unmirrored server blocks the whole volume for 20 s while clients share a mapped file.

Three clients use one SQLite database in WAL mode, and a fourth calls stat on an unrelated file. The server is started again as
soon as it has exited. CONTROL=1 leaves the database users out.
"""
import contextlib
import os
import signal
import sqlite3
import sys
import time

from harness import Cluster, get_option, measure_calls, write_file

MAX_DELAY_SECONDS, TRIAL_COUNT = 10, 5


def commit_rows(cluster, client_index, name):
    connection = sqlite3.connect(cluster.get_path(client_index, name), timeout=60, isolation_level=None)
    while True:
        with contextlib.suppress(sqlite3.Error):
            connection.execute("insert into rows values (1)" if client_index == 0 else "select count(*) from rows").fetchall()
        time.sleep(0.002)


def create_database(cluster, name):
    with contextlib.closing(sqlite3.connect(cluster.get_path(0, name))) as connection:
        connection.executescript("pragma journal_mode=wal; create table rows (value)")


def run_trial(cluster, index):
    name = f"database{index}"
    cluster.wait_for_result(cluster.start_child(create_database, cluster, name))
    users = [cluster.start_child(commit_rows, cluster, client_index, name) for client_index in range(0 if get_option("CONTROL", 0) else 3)]
    observer = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(3, "unrelated")), 5, 0.01)
    time.sleep(2)
    cluster.send_signal("server0", signal.SIGTERM)
    deadline = time.monotonic() + 40
    while cluster.read_status("server0", "VmRSS") and time.monotonic() < deadline:
        time.sleep(0.05)
    cluster.run_command("start", "server0")
    result = cluster.wait_for_result(observer)
    for user in users:
        cluster.kill_child(user)
    return round(result["max"] / 1000, 1), result["errors"]


signal.alarm(160)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    with Cluster(4) as cluster:
        write_file(cluster.get_path(0, "unrelated"))
        results = [run_trial(cluster, index) for index in range(TRIAL_COUNT)]
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"(slowest stat of an unrelated file in seconds, errors): {results}")
sys.exit(any(seconds > MAX_DELAY_SECONDS or errors for seconds, errors in results))
