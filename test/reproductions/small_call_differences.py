#!/usr/bin/python3
# reproduction: bug=mount-15 set=quick expected=difference_count=[1-5]$
"""Single calls whose results differ from the server's own disk, and which docs/reference/local-disk-differences.md does not list.

Each case runs in a directory of the server's file system outside the export, and through the mounts.
CONTROL=1 runs both sides on the server's file system.
"""
import ctypes
import fcntl
import mmap
import os
import struct
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

LOCK_FORMAT, IN_DELETE_SELF = "hhqqi4x", 0x400
libc = ctypes.CDLL(None, use_errno=True)


def get_result(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return format_error(error)


def open_file(path, flags=0):
    return os.open(path, os.O_CREAT | os.O_RDWR | flags)


def check_ofd_lock_pid(path, _):
    fcntl.fcntl(open_file(path), fcntl.F_OFD_SETLK, struct.pack(LOCK_FORMAT, fcntl.F_WRLCK, 0, 0, 0, 0))
    pid = struct.unpack(LOCK_FORMAT, fcntl.fcntl(open_file(path), fcntl.F_GETLK, struct.pack(LOCK_FORMAT, fcntl.F_WRLCK, 0, 0, 0, 0)))[4]
    return "own PID" if pid == os.getpid() else pid


def check_ofd_own_lock_query(path, _):
    descriptor = open_file(path)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack(LOCK_FORMAT, fcntl.F_WRLCK, 0, 5, 5, 0))
    return struct.unpack(LOCK_FORMAT, fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, struct.pack(LOCK_FORMAT, fcntl.F_UNLCK, 0, 0, 0, 0)))[:4]


def check_unaligned_direct_write(path, _):
    return os.write(open_file(path, os.O_DIRECT), b"abc")


def check_seek_beyond_limit(path, _):
    return os.lseek(open_file(path), 1 << 50, os.SEEK_SET)


def check_mtime_after_store(path, _):
    write_file(path, b"x")
    os.utime(path, (1, 1))
    with mmap.mmap(open_file(path), 1) as mapping:
        mapping[0] = 1
        return "advanced" if os.stat(path).st_mtime > 1 else "unchanged"


def check_delete_event_after_link(path, _):
    write_file(path)
    os.link(path, path + ".link")
    events = libc.inotify_init1(os.O_NONBLOCK)
    libc.inotify_add_watch(events, path.encode(), IN_DELETE_SELF)
    os.unlink(path)
    os.unlink(path + ".link")
    time.sleep(3)
    return "IN_DELETE_SELF" if os.read(events, 4096) else "none"


def check_descriptor_link_after_rename(path, other_mount_path):
    descriptor = open_file(path)
    os.rename(other_mount_path, other_mount_path + ".new")
    return "new name" if os.readlink(f"/proc/self/fd/{descriptor}").endswith(".new") else "old name"


def find_differences(cluster):
    differences, disk = {}, cluster.directory + "/server0/disk"
    for name, check in list(globals().items()):
        if name.startswith("check_"):
            tested_paths = (
                [f"{disk}/control-{name}"] * 2 if get_option("CONTROL", 0) else [cluster.get_path(index, name) for index in range(2)]
            )
            expected, actual = (
                cluster.wait_for_result(cluster.start_child(get_result, check, *paths)) for paths in ([f"{disk}/{name}"] * 2, tested_paths)
            )
            if actual != expected:
                differences[name] = actual
                print(f"{name}: {actual}, expected {expected}")
    return differences


try:
    with Cluster(2) as cluster:
        differences = find_differences(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"difference_count={len(differences)}")
sys.exit(int(bool(differences)))
