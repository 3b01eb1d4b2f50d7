#!/usr/bin/python3
# reproduction: bug=permissions-1 set=quick expected=pass
"""Revoking ann's membership discards the mapped stores and SQLite commits of bob, who keeps his.

ann and bob map one file on client0. The kernel writes dirty pages back through the handle of the
latest mmap, which is ann's, and the server refuses that write. CONTROL=1 omits the revocation.
"""
import mmap  # noqa: F401 (for the statements that a child executes)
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


def revoke_membership(cluster):
    if not IS_CONTROL:
        replace_file(cluster.group_path, GROUP.replace("bob,ann", "bob"))


def create_shared_directory(cluster, name):
    os.mkdir(cluster.get_path(0, name))
    os.chown(cluster.get_path(0, name), 0, RENDER_GID)
    os.chmod(cluster.get_path(0, name), 0o2770)
    replace_file(cluster.group_path, GROUP)


def check_mapping(cluster):
    """Return whether bob's store is missing after his munmap and close."""
    create_shared_directory(cluster, "mapping")
    path = cluster.get_path(0, "mapping/table")
    write_file(path, b"0" * 4096)
    os.chmod(path, 0o660)
    ann, bob = UserProcess(cluster, ANN_UID, [RENDER_GID]), UserProcess(cluster, BOB_UID, [RENDER_GID])
    for process in bob, ann:
        process.prepare(f"descriptor = os.open({path!r}, os.O_RDWR); mapping = mmap.mmap(descriptor, 4096); mapping[0]")
    revoke_membership(cluster)
    bob.prepare("mapping[:5] = b'hello'")
    with open(cluster.get_path(1, "mapping/table")) as reader:  # recalls the dirty page
        reader.read(5)
    ann.execute("mapping.close(); os.close(descriptor)")
    close_error = bob.execute("mapping.close(); os.close(descriptor)")
    with open(cluster.get_path(1, "mapping/table")) as reader:
        content = reader.read(5)
    print(f"mmap: error of bob's munmap and close: {close_error}; content: {content!r}, expected 'hello'")
    return content != "hello"


def count_lost_rows(cluster):
    """Return the number of bob's committed rows that the database lacks."""
    create_shared_directory(cluster, "database")
    paths = [cluster.get_path(index, "database/jobs.db") for index in range(2)]
    write_file(paths[0])
    os.chmod(paths[0], 0o660)
    ann, bob, remote_bob = (UserProcess(cluster, uid, [RENDER_GID]) for uid in (ANN_UID, BOB_UID, BOB_UID))
    connect = "database = sqlite3.connect({!r}, isolation_level=None); database.execute('pragma synchronous=full'); "
    read = "database.execute('select * from jobs').fetchall()"
    bob.prepare(connect.format(paths[0]) + "database.execute('pragma journal_mode=wal'); database.execute('create table jobs(name)')")
    remote_bob.prepare(connect.format(paths[1]) + read)
    ann.prepare(connect.format(paths[0]) + read)  # this connection stays idle
    revoke_membership(cluster)
    committed_names, errors = [], []
    for index in range(10):
        for process, name in (bob, f"client0-{index}"), (remote_bob, f"client1-{index}"):
            error = process.execute(f"database.execute('insert into jobs values(?)', [{name!r}])")
            errors.append(error) if error else committed_names.append(name)
    for process in ann, bob, remote_bob:
        process.execute("database.close()")
    remote_bob.prepare(connect.format(paths[1]))
    rows = remote_bob.execute("result = " + read)
    lost_names = [name for name in committed_names if (name,) not in rows] if isinstance(rows, list) else committed_names
    print(f"SQLite WAL: {len(committed_names)} commits succeeded; errors: {sorted(set(errors))}; lost rows: {lost_names}")
    return len(lost_names)


def main():
    with create_cluster() as cluster:
        is_store_lost, lost_row_count = check_mapping(cluster), count_lost_rows(cluster)
    return is_store_lost or lost_row_count > 0, f"is_store_lost={is_store_lost} lost_row_count={lost_row_count}"


run_main(main)
