#!/usr/bin/python3
# reproduction: bug=14-6 set=long expected=pass
"""A mount with an idle SQLite WAL connection gets SIGNAL. WORKERS processes on a healthy mount use the database."""
import os
import signal
import sqlite3
import subprocess
import sys
import time

from harness import Cluster, get_option, measure_calls, write_file


def hold_connection(path):
    connection = sqlite3.connect(path, isolation_level=None)
    connection.execute("select count(*) from jobs").fetchall()
    time.sleep(600)


worker_count = get_option("WORKERS", 2)
with Cluster() as cluster:
    subprocess.run(
        ["sqlite3", cluster.get_path(0, "db"), "pragma journal_mode=wal; create table jobs(id); insert into jobs values(1)"],
        stdout=subprocess.DEVNULL,
    )
    write_file(cluster.get_path(0, "unrelated"))
    cluster.start_child(hold_connection, cluster.get_path(1, "db"))
    time.sleep(1)
    cluster.send_signal("client1", getattr(signal, get_option("SIGNAL", "SIGKILL")))
    start = time.monotonic()

    def run_queries():
        while time.monotonic() - start < 62:
            begin = time.monotonic()
            result = subprocess.run(["sqlite3", cluster.get_path(0, "db"), "select count(*) from jobs"], capture_output=True, text=True)
            print(
                f"query from {begin - start:.1f} to {time.monotonic() - start:.1f} s: status {result.returncode} {result.stdout.strip()} {result.stderr.strip()}",
                flush=True,
            )
            if result.returncode == 0:
                break
            time.sleep(1)

    prober = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(0, "unrelated")), 65, 0.1)
    for child in [cluster.start_child(run_queries) for _ in range(worker_count)]:
        cluster.wait_for_result(child)
    probes = cluster.wait_for_result(prober)
    print("stat of an unrelated file on the healthy mount:", probes)
print(f"unrelated_failure_count={sum(probes['errors'].values())} of {probes['count']}")
sys.exit(bool(probes["errors"]))
