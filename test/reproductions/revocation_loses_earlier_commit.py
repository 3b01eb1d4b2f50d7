#!/usr/bin/python3
# reproduction: bug=permissions-25 set=quick expected=pass
"""Removing a user discards a SQLite commit of that user which had returned before the removal.

The commit's page of the WAL index is still dirty in the mapping, and its later writeback is refused.
CONTROL=1 omits the removal.
"""
import sqlite3  # noqa: F401 (for the statements that a child executes)
import multiprocessing
import os
import sys
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1
ANN_UID, BOB_UID, RENDER_GID = 5001, 5002, 6000
PASSWD = "root:x:0:0::/:/bin/sh\nann:x:5001:5001::/:/bin/sh\nbob:x:5002:5002::/:/bin/sh\n"
GROUP = "root:x:0:\nann:x:5001:\nbob:x:5002:\nrender:x:6000:bob,ann\n"


def replace_file(path, text):
    write_file(path + ".new", text.encode())
    os.rename(path + ".new", path)


def set_credentials(uid, groups=()):
    os.setgroups(list(groups))
    os.setgid(uid)
    os.setuid(uid)


def create_cluster(client_count=2, server_count=1, options=()):
    """Return a Cluster with identity = "server" and its own passwd_path and group_path."""
    cluster = Cluster(client_count, server_count, options)
    cluster.passwd_path, cluster.group_path = cluster.local_directory + "/passwd", cluster.local_directory + "/group"
    replace_file(cluster.passwd_path, PASSWD)
    replace_file(cluster.group_path, GROUP)
    cluster.options += ["--identity", "server", "--passwd-file", cluster.passwd_path, "--group-file", cluster.group_path]
    return cluster


class UserProcess:
    """A child process with the credentials uid and groups, which evaluates Python statements."""

    def __init__(self, cluster, uid, groups=()):
        self.connection, child_connection = multiprocessing.Pipe()
        cluster.start_child(self.serve_requests, child_connection, uid, groups)

    @staticmethod
    def serve_requests(connection, uid, groups):
        set_credentials(uid, groups)
        scope = dict(globals())
        while True:
            scope["result"] = None
            try:
                exec(connection.recv(), scope)
            except OSError as error:
                scope["result"] = format_error(error)
            except Exception as error:
                scope["result"] = repr(error)
            connection.send(scope["result"])

    def execute(self, statements):
        """Return the variable result of statements, or the name of their error."""
        self.connection.send(statements)
        if not self.connection.poll(60):
            raise TimeoutError(f"no result within 60 s for {statements!r}")
        return self.connection.recv()

    def prepare(self, statements):
        if (error := self.execute(statements)) is not None:
            raise RuntimeError(f"{statements!r} failed: {error}")


def run_main(main):
    """Exit with 1 if main reports the bug, with 0 if not, and with 2 after an exception."""
    try:
        has_bug, result_line = main()
    except Exception as error:
        traceback.print_exc()
        print(f"setup_failed: {error!r}")
        sys.exit(2)
    print(result_line)
    sys.exit(int(has_bug))


def main():
    with create_cluster() as cluster:
        paths = [cluster.get_path(index, "jobs.db") for index in range(2)]
        write_file(paths[0])
        os.chmod(paths[0], 0o666)
        os.chmod(cluster.get_path(0), 0o777)
        ann, bob = UserProcess(cluster, ANN_UID), UserProcess(cluster, BOB_UID)
        connect = "database = sqlite3.connect({!r}, isolation_level=None); database.execute('pragma synchronous=full'); "
        insert = "database.execute('insert into jobs values(?)', [{!r}])"
        ann.prepare(connect.format(paths[0]) + "database.execute('pragma journal_mode=wal'); database.execute('create table jobs(name)')")
        bob.prepare(connect.format(paths[1]) + insert.format("first"))
        ann.prepare(insert.format("second"))
        if not IS_CONTROL:
            replace_file(cluster.passwd_path, PASSWD.replace("ann:x:5001:5001::/:/bin/sh\n", ""))
        bob.prepare(insert.format("third"))
        names = bob.execute("result = [name for name, in database.execute('select * from jobs')]")
    return names != ["first", "second", "third"], f"committed=['first', 'second', 'third'] present={names}"


run_main(main)
