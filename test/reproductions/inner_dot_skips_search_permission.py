#!/usr/bin/python3
# reproduction: bug=permissions-12 set=quick expected=pass
"""An inner "." or ".." after an unsearchable directory passes, in a symlink's target or a socket address.

The check exists only where the mount has predicted the component. CONTROL=1 passes the same
components in the path argument itself.
"""
import os
import socket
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


def collect_outcomes(root):
    os.chdir(root)
    os.makedirs("shared/private")
    os.chmod("shared", 0o777)
    os.chmod("shared/private", 0o700)
    write_file("shared/file")
    os.chown("shared/file", ANN_UID, ANN_UID)
    os.symlink("private/../file", "shared/link")
    set_credentials(ANN_UID)
    path = "shared/private/../file" if IS_CONTROL else "shared/link"
    calls = {"chmod": lambda: os.chmod(path, 0o600), "truncate": lambda: os.truncate(path, 0), "utime": lambda: os.utime(path)}
    if not IS_CONTROL:
        calls["bind"] = lambda: socket.socket(socket.AF_UNIX).bind("shared/private/../socket")
    return {name: get_outcome(call) or "ok" for name, call in calls.items()}


def main():
    with create_cluster(1) as cluster:
        expected, actual = (
            cluster.wait_for_result(cluster.start_child(collect_outcomes, root)) for root in (cluster.local_directory, cluster.get_path(0))
        )
    if set(expected.values()) != {"EACCES"}:
        raise RuntimeError(f"the local disk gave {expected}")
    return actual != expected, f"local=EACCES nelfs={actual}"


run_main(main)
