#!/usr/bin/python3
# reproduction: bug=permissions-5 set=quick expected=pass
"""A descriptor that a listed user opened fails in a process whose uid the server does not list.

read and write succeed, but fstat, lseek(SEEK_END) and fstatfs give EACCES, so `cat < FILE` and
`cat > FILE` fail. CONTROL=1 passes the descriptors to a listed user.
"""
import os
import subprocess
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


def get_outcome(function):
    """Return the result of function, or the errno name of its OSError."""
    try:
        return function()
    except OSError as error:
        return format_error(error)


def create_cluster(client_count=2, server_count=1, options=()):
    """Return a Cluster with identity = "server" and its own passwd_path and group_path."""
    cluster = Cluster(client_count, server_count, options)
    cluster.passwd_path, cluster.group_path = cluster.local_directory + "/passwd", cluster.local_directory + "/group"
    replace_file(cluster.passwd_path, PASSWD)
    replace_file(cluster.group_path, GROUP)
    cluster.options += ["--identity", "server", "--passwd-file", cluster.passwd_path, "--group-file", cluster.group_path]
    return cluster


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


HEIR_UID = BOB_UID if IS_CONTROL else 777


def use_inherited_descriptors(directory):
    os.seteuid(ANN_UID)
    write_file(directory + "input", b"hello\n")
    source = os.open(directory + "input", os.O_RDONLY)
    target = os.open(directory + "output", os.O_CREAT | os.O_WRONLY, 0o600)
    os.seteuid(0)
    set_credentials(HEIR_UID)
    return {
        "cat": subprocess.run(["cat"], stdin=source, stdout=target, timeout=30).returncode,
        "pread": get_outcome(lambda: len(os.pread(source, 10, 0))),
        "fstat": get_outcome(lambda: os.fstat(source).st_size),
        "seek_end": get_outcome(lambda: os.lseek(source, 0, os.SEEK_END)),
    }


def main():
    with create_cluster(1) as cluster:
        os.mkdir(local_directory := cluster.local_directory + "/reference/")
        os.chmod(local_directory, 0o1777)
        expected, actual = (
            cluster.wait_for_result(cluster.start_child(use_inherited_descriptors, directory))
            for directory in (local_directory, cluster.get_path(0))
        )
    if None in (expected, actual):
        raise RuntimeError("a child process returned no result")
    return actual != expected, f"local={expected} nelfs={actual}"


run_main(main)
