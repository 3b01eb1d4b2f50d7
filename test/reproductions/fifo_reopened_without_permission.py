#!/usr/bin/python3
# reproduction: bug=permissions-4 set=quick expected=nelfs=\['written', 'private', 'connected'\]
"""A FIFO or socket that is reached without a LOOKUP gets no permission check.

ann writes to a 0644 FIFO and reads from a 0622 FIFO through /dev/fd/N, and connects to a 0600 socket
through a bind mount in a private mount namespace. CONTROL=1 uses the ordinary paths.
"""
import ctypes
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


CLONE_NEWNS, MS_BIND, MS_REC, MS_PRIVATE = 0x20000, 0x1000, 0x4000, 0x40000


def reopen_fifo(path, permitted_flags, forbidden_flags):
    set_credentials(ANN_UID)
    descriptor = os.open(path, permitted_flags | os.O_NONBLOCK)
    reopened_path = path if IS_CONTROL else f"/dev/fd/{descriptor}"
    if forbidden_flags == os.O_WRONLY:
        return get_outcome(lambda: os.write(os.open(reopened_path, os.O_WRONLY), b"injected") and "written")
    return get_outcome(lambda: os.read(os.open(reopened_path, os.O_RDONLY), 100).decode())


def connect_to_socket(path, bind_target):
    libc = ctypes.CDLL(None, use_errno=True)
    if (
        libc.unshare(CLONE_NEWNS)
        or libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None)
        or libc.mount(path.encode(), bind_target.encode(), None, MS_BIND, None)
    ):
        raise OSError(ctypes.get_errno(), f"bind mount of {path}")
    directory, name = os.path.split(path if IS_CONTROL else bind_target)
    os.chdir(directory)
    set_credentials(ANN_UID)
    return get_outcome(lambda: socket.socket(socket.AF_UNIX).connect(name) or "connected")


def collect_outcomes(cluster, directory):
    outcomes = []
    for name, mode, flags in ("commands", 0o644, (os.O_RDONLY, os.O_WRONLY)), ("inbox", 0o622, (os.O_WRONLY, os.O_RDONLY)):
        os.mkfifo(directory + name)
        os.chmod(directory + name, mode)
        owner_descriptor = os.open(directory + name, os.O_RDWR)
        os.write(owner_descriptor, b"private")
        outcomes.append(cluster.wait_for_result(cluster.start_child(reopen_fifo, directory + name, *flags)))
        os.close(owner_descriptor)
    with socket.socket(socket.AF_UNIX) as listener:
        os.chdir(directory)
        listener.bind("socket")
        os.chdir("/")
        listener.listen()
        os.chmod(directory + "socket", 0o600)
        write_file(cluster.local_directory + "/bind_target")
        outcomes.append(
            cluster.wait_for_result(cluster.start_child(connect_to_socket, directory + "socket", cluster.local_directory + "/bind_target"))
        )
    return outcomes


def main():
    with create_cluster(1) as cluster:
        expected, actual = (collect_outcomes(cluster, directory) for directory in (cluster.local_directory + "/", cluster.get_path(0)))
    if expected != ["EACCES"] * 3:
        raise RuntimeError(f"the local disk gave {expected}")
    return actual != expected, f"local={expected} nelfs={actual}"


run_main(main)
