#!/usr/bin/env python3
# reproduction: bug=realwork-10 set=quick expected=pass
"""SQLite in WAL mode with synchronous=FULL loses committed transactions, or the whole database, after
an ordinary fault that happens while every connection is idle.

Usage: sqlite_wal_loses_commits.py NELFS_BINARY. Each of two mounts has a connection. FAULT is client
(default: the writer's mount is killed and started again) or server (the server is down for 32 s).
COMMIT_COUNT is the number of transactions before the fault. CONTROL=1 kills only the writer process.
"""
import multiprocessing
import signal
import sqlite3
import sys
import time

from harness import Cluster, get_option

FAULT = "process" if get_option("CONTROL", 0) else get_option("FAULT", "client")
COMMIT_COUNT, OUTAGE_DURATION = get_option("COMMIT_COUNT", 20), 32
INSERT = "insert into frames(data) values(randomblob(3000))"


def serve_statements(path, channel):
    database = sqlite3.connect(path, isolation_level=None, timeout=30)
    while statement := channel.recv():
        try:
            database.execute("pragma synchronous=full")
            channel.send(database.execute(statement).fetchall())
        except sqlite3.Error as error:
            channel.send(str(error))
    database.close()


class Connection:
    """A SQLite connection in a child process."""

    def __init__(self, cluster, client_index):
        self.cluster, (self.channel, child_channel) = cluster, multiprocessing.Pipe()
        self.child = cluster.start_child(serve_statements, cluster.get_path(client_index, "queue.db"), child_channel)
        child_channel.close()

    def execute_statement(self, statement, must_succeed=True):
        self.channel.send(statement)
        if not self.channel.poll(90):
            raise RuntimeError(f"{statement!r} did not return within 90 s")
        if isinstance(result := self.channel.recv(), str) and must_succeed:
            raise RuntimeError(f"{statement!r} failed: {result}")
        return result if isinstance(result, str) or not result else result[0][0]

    def close(self):
        self.channel.send(None)
        self.cluster.wait_for_result(self.child)


try:
    with Cluster() as cluster:
        writer = Connection(cluster, 0)
        writer.execute_statement("pragma journal_mode=wal")
        writer.execute_statement("create table frames(id integer primary key, data)")
        survivor = Connection(cluster, 1)
        survivor.execute_statement("select count(*) from frames")
        for _ in range(COMMIT_COUNT):
            writer.execute_statement(INSERT)
        if FAULT == "server":
            cluster.send_signal("server0", signal.SIGKILL)
            time.sleep(OUTAGE_DURATION)
            cluster.run_command("start", "server0")
            time.sleep(5)
        else:
            if FAULT == "client":
                cluster.send_signal("client0", signal.SIGKILL)
                cluster.run_command("start", "client0")
            cluster.kill_child(writer.child)
        first_count = survivor.execute_statement("select count(*) from frames", False)
        insert_result = survivor.execute_statement(INSERT, False)
        if FAULT == "server":
            writer.close()
        survivor.close()
        auditor = Connection(cluster, 1)
        final_count = auditor.execute_statement("select count(*) from frames", False)
        integrity = auditor.execute_statement("pragma integrity_check", False)
        auditor.close()
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
expected_count = COMMIT_COUNT + (insert_result == [])
is_broken = (first_count, final_count, integrity) != (COMMIT_COUNT, expected_count, "ok")
print(
    f"{'BUG' if is_broken else 'OK'}: fault: {FAULT}; count(*) is {first_count!r} after {COMMIT_COUNT} commits; one more insert: {insert_result or 'ok'}; "
    f"after reopening it is {final_count!r}, expected {expected_count}; integrity_check: {integrity!r:.90}"
)
sys.exit(int(is_broken))
