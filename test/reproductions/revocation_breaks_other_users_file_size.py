#!/usr/bin/python3
# reproduction: bug=permissions-2 set=quick expected=pass
"""A removed user's idle descriptor gives another user wrong append offsets and short copies.

The mount refreshes a file's cached size as the opener of an arbitrary handle, and the server
refuses the lookup if that is the removed user. CONTROL=1 omits the removal.
"""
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


ROUND_COUNT = 40


def main():
    with create_cluster() as cluster:
        path = cluster.get_path(0, "log")
        write_file(path)
        os.chmod(path, 0o666)
        ann, bob = UserProcess(cluster, ANN_UID), UserProcess(cluster, BOB_UID)
        ann.prepare(f"descriptor = os.open({path!r}, os.O_RDONLY)")
        bob.prepare(f"descriptor = os.open({path!r}, os.O_RDWR | os.O_APPEND); sink = os.open('/dev/null', os.O_WRONLY)")
        if not IS_CONTROL:
            replace_file(cluster.passwd_path, PASSWD.replace("ann:x:5001:5001::/:/bin/sh\n", ""))
        remote_descriptor = os.open(cluster.get_path(1, "log"), os.O_WRONLY | os.O_APPEND)
        size = wrong_offset_count = short_copy_count = 0
        for _ in range(ROUND_COUNT):  # no two calls overlap
            size += os.write(remote_descriptor, b"x" * 10) + 1
            wrong_offset_count += bob.execute("os.write(descriptor, b'y'); result = os.lseek(descriptor, 0, os.SEEK_CUR)") != size
        bob.prepare(f"target = os.open({path + '.copy'!r}, os.O_CREAT | os.O_WRONLY)")
        for _ in range(ROUND_COUNT):
            size += os.write(remote_descriptor, b"x" * 10)
            short_copy_count += bob.execute("result = os.copy_file_range(descriptor, target, 1 << 20, 0, 0)") != size
        os.close(remote_descriptor)
    return (
        wrong_offset_count + short_copy_count > 0,
        f"wrong_offset_count={wrong_offset_count} short_copy_count={short_copy_count} of {ROUND_COUNT} each",
    )


run_main(main)
