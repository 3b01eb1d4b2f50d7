#!/usr/bin/python3
# reproduction: bug=permissions-6 set=quick expected='EPERM'
"""After a chown on another client, the new owner gets EPERM for ACL changes and O_NOATIME.

For a descriptor, the working directory and a mount's root, the kernel compares the caller with its
cached owner and sends no request. CONTROL=1 makes the chown on the same client.
"""
import fcntl
import os
import struct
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


UNDEFINED_ID = 0xFFFFFFFF
ACL = struct.pack("<I" + "HHI" * 5, 2, 1, 7, UNDEFINED_ID, 2, 5, BOB_UID, 4, 5, UNDEFINED_ID, 0x10, 5, UNDEFINED_ID, 0x20, 5, UNDEFINED_ID)


def change_acls(root, remote_root):
    write_file(root + "file")
    os.mkdir(root + "directory")
    descriptor = os.open(root + "file", os.O_RDONLY)
    os.chdir(root + "directory")
    for name in "file", "directory", "":
        os.chown(remote_root + name, ANN_UID, ANN_UID)
    set_credentials(ANN_UID)
    calls = {
        "fsetxattr": lambda: os.setxattr(descriptor, "system.posix_acl_access", ACL),
        "F_SETFL(O_NOATIME)": lambda: fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_NOATIME),
        "setxattr(.)": lambda: os.setxattr(".", "system.posix_acl_default", ACL),
        "setxattr(mount root)": lambda: os.setxattr(root, "system.posix_acl_default", ACL),
    }
    return {name: get_outcome(call) or "ok" for name, call in calls.items()}


def main():
    with create_cluster() as cluster:
        outcomes = cluster.wait_for_result(cluster.start_child(change_acls, cluster.get_path(0), cluster.get_path(0 if IS_CONTROL else 1)))
    return set(outcomes.values()) != {"ok"}, f"outcomes={outcomes}"


run_main(main)
