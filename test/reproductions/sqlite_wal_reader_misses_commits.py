#!/usr/bin/env python3
# reproduction: bug=realwork-11 set=long expected=pass
"""A user who may only read a SQLite database in WAL mode gets old results, or errors, on another
mount than the writer's.

Usage: sqlite_wal_reader_misses_commits.py NELFS_BINARY. CONTROL=1 gives that user write permission.
"""
import collections
import os
import sqlite3
import sys

from harness import Cluster, get_option, write_file

TRANSACTION_COUNT, ROW_COUNT = 60, 200


def commit_on_request(path, request_descriptor, reply_descriptor):
    database = sqlite3.connect(path, isolation_level=None, timeout=30)
    database.execute("pragma journal_mode=wal")
    database.execute("pragma wal_autocheckpoint=100")
    database.execute("create table frames(id integer primary key, version, padding)")
    database.execute("begin")
    database.executemany("insert into frames values(?, 0, randomblob(500))", [(index,) for index in range(ROW_COUNT)])
    database.execute("commit")
    while os.write(reply_descriptor, b"1") and os.read(request_descriptor, 1):
        database.execute("update frames set version = version + 1, padding = randomblob(abs(random()) % 900)")


def query_after_commits(path, request_descriptor, reply_descriptor):
    """Return the number of queries with each outcome."""
    os.setgroups([])
    os.setgid(65534)
    os.setuid(65534)
    os.read(reply_descriptor, 1)
    with open(path + "-shm", "rb") as index:  # This causes the writeback that the kernel would make within 30 s.
        index.read(1)
    database, outcomes = sqlite3.connect(path, isolation_level=None, timeout=30), collections.Counter()
    for version in range(TRANSACTION_COUNT):
        try:
            count, oldest, newest = database.execute("select count(*), min(version), max(version) from frames").fetchone()
            outcomes["inconsistent" if (count, oldest) != (ROW_COUNT, newest) else "correct" if newest == version else "stale"] += 1
        except sqlite3.Error as error:
            outcomes[str(error)] += 1
        os.write(request_descriptor, b"1")
        os.read(reply_descriptor, 1)
    return outcomes


def count_outcomes(cluster, writer_path, reader_path):
    write_file(writer_path)
    os.chmod(writer_path, 0o666 if get_option("CONTROL", 0) else 0o644)  # SQLite copies it to -wal and -shm.
    requests, replies = os.pipe(), os.pipe()
    writer = cluster.start_child(commit_on_request, writer_path, requests[0], replies[1])
    os.close(replies[1])
    outcomes = cluster.wait_for_result(cluster.start_child(query_after_commits, reader_path, requests[1], replies[0]))
    cluster.kill_child(writer)
    return dict(outcomes)


try:
    with Cluster() as cluster:
        os.chmod(cluster.local_directory, 0o755)
        local_outcomes = count_outcomes(cluster, *[cluster.local_directory + "/queue.db"] * 2)
        mount_outcomes = count_outcomes(cluster, cluster.get_path(0, "queue.db"), cluster.get_path(1, "queue.db"))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
expected = {"correct": TRANSACTION_COUNT}
print(f"{'OK' if mount_outcomes == expected else 'BUG'}: queries on another mount {mount_outcomes}, on the local disk {local_outcomes}")
sys.exit(2 if local_outcomes != expected else int(mount_outcomes != expected))
