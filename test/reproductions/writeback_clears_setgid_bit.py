#!/usr/bin/python3
# reproduction: bug=permissions-22 set=quick expected=pass
"""Setuid and setgid bits that chmod set after the last store to a mapping vanish at close.

The page is written back later as an ordinary write of the user, which clears the bits on the server.
CONTROL=1 calls msync before chmod.
"""
import mmap
import os
import sys
import traceback

from harness import Cluster, get_option, write_file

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


def install_file(path):
    set_credentials(ANN_UID)
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o600)
    os.ftruncate(descriptor, 4096)
    with mmap.mmap(descriptor, 4096) as mapping:
        mapping[:4] = b"\x7fELF"
        if IS_CONTROL:
            mapping.flush()
        os.fchmod(descriptor, 0o6755)
    os.close(descriptor)
    return oct(os.stat(path).st_mode & 0o7777)


def main():
    with create_cluster(1) as cluster:
        os.mkdir(local_directory := cluster.local_directory + "/reference/")
        os.chmod(local_directory, 0o1777)
        expected, actual = (
            cluster.wait_for_result(cluster.start_child(install_file, directory + "tool"))
            for directory in (local_directory, cluster.get_path(0))
        )
    if expected != "0o6755":
        raise RuntimeError(f"the local disk gave {expected}")
    return actual != expected, f"mode: local={expected} nelfs={actual}"


run_main(main)
