#!/usr/bin/python3
# reproduction: bug=permissions-3 set=quick expected=sendfile=SECRET
"""A removed user reads, with sendfile on an open descriptor, data that was written after the removal.

sendfile takes the pages that bob has brought into the mount's page cache, with no request.
CONTROL=1 omits bob's read.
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


def read_with_sendfile(descriptor):
    read_end, write_end = os.pipe()
    return os.read(read_end, os.sendfile(write_end, descriptor, 0, 100)).decode()


def main():
    with create_cluster() as cluster:
        path = cluster.get_path(0, "contract")
        write_file(path, b"before")
        os.chown(path, 0, RENDER_GID)
        os.chmod(path, 0o640)
        ann, bob = UserProcess(cluster, ANN_UID, [RENDER_GID]), UserProcess(cluster, BOB_UID, [RENDER_GID])
        ann.prepare(f"descriptor = os.open({path!r}, os.O_RDONLY)")
        replace_file(cluster.passwd_path, PASSWD.replace("ann:x:5001:5001::/:/bin/sh\n", ""))
        write_file(cluster.get_path(1, "contract"), b"SECRET")
        if not IS_CONTROL:
            bob.prepare(f"read_with_sendfile(os.open({path!r}, os.O_RDONLY))")
        read_result = ann.execute("result = os.pread(descriptor, 100, 0).decode()")
        sendfile_result = ann.execute("result = read_with_sendfile(descriptor)")
    return sendfile_result != "EACCES", f"read={read_result} sendfile={sendfile_result} expected=EACCES"


run_main(main)
