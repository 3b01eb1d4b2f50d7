#!/usr/bin/python3
# reproduction: bug=permissions-27 set=quick expected=pass
"""MOUNTPOINT/. and MOUNTPOINT/.. give EACCES if the directory under a covering mount is unsearchable.

The mount checks the search permission of the covered directory, and fails its LOOKUP. CONTROL=1 gives
the covered directory mode 0755.
"""
import ctypes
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


CLONE_NEWNS, MS_REC, MS_PRIVATE = 0x20000, 0x4000, 0x40000


def collect_outcomes(root):
    os.mkdir(path := root + "cache")
    os.chmod(path, 0o755 if IS_CONTROL else 0o700)
    libc = ctypes.CDLL(None, use_errno=True)
    if (
        libc.unshare(CLONE_NEWNS)
        or libc.mount(None, b"/", None, MS_REC | MS_PRIVATE, None)
        or libc.mount(b"none", path.encode(), b"tmpfs", 0, b"mode=1777")
    ):
        raise OSError(ctypes.get_errno(), f"mount of a tmpfs on {path}")
    set_credentials(ANN_UID)
    return {suffix: get_outcome(lambda: os.stat(path + suffix) and "ok") for suffix in ("/.", "/..")}


def main():
    with create_cluster(1) as cluster:
        expected, actual = (
            cluster.wait_for_result(cluster.start_child(collect_outcomes, root))
            for root in (cluster.local_directory + "/", cluster.get_path(0))
        )
    if set(expected.values()) != {"ok"}:
        raise RuntimeError(f"the local disk gave {expected}")
    return actual != expected, f"local=ok nelfs={actual}"


run_main(main)
