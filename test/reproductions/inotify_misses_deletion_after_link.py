#!/usr/bin/env python3
# reproduction: bug=realwork-16 set=quick expected=pass
"""On one mount, the last unlink of a file sends no IN_DELETE_SELF if link(2) made its name within the
last 25 s, as git and Maildir writers do.

Usage: inotify_misses_deletion_after_link.py NELFS_BINARY. CONTROL=1 makes the name with rename(2).
"""
import ctypes
import os
import select
import sys
import time

from harness import Cluster, get_option, write_file

IN_DELETE_SELF = 0x400
libc = ctypes.CDLL(None, use_errno=True)


def is_deletion_reported(path):
    write_file(path + ".new")
    if get_option("CONTROL", 0):
        os.rename(path + ".new", path)
    else:
        os.link(path + ".new", path)
        os.unlink(path + ".new")
    time.sleep(1)
    descriptor = libc.inotify_init()
    if libc.inotify_add_watch(descriptor, os.fsencode(path), IN_DELETE_SELF) < 0:
        raise OSError(ctypes.get_errno(), "inotify_add_watch")
    os.unlink(path)
    is_reported = bool(select.select([descriptor], [], [], 5)[0])
    os.close(descriptor)
    return is_reported


try:
    with Cluster(client_count=1) as cluster:
        local_result, mount_result = is_deletion_reported(cluster.local_directory + "/file"), is_deletion_reported(
            cluster.get_path(0, "file")
        )
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
print(f"{'OK' if mount_result else 'BUG'}: IN_DELETE_SELF arrived on the mount: {mount_result}, on the local disk: {local_result}")
sys.exit(int(not mount_result) if local_result else 2)
