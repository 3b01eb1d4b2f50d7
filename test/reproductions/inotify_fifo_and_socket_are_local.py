#!/usr/bin/python3
# reproduction: bug=journal-44 set=long expected='no event', 'fifo': 'ENXIO', 'socket': 'ECONNREFUSED'
"""An inotify watch, a FIFO and a Unix socket on one client get nothing from another client."""
import ctypes
import os
import select
import socket

from deployment import try_call
from harness import compare_with_local_disk

IN_CREATE = 0x100
libc = ctypes.CDLL(None)


def use_objects_of_other_client(first, second):
    watcher = libc.inotify_init()
    assert libc.inotify_add_watch(watcher, first.encode(), IN_CREATE) > 0
    os.mkfifo(second + "fifo")
    results = {"inotify": "ok" if select.select([watcher], [], [], 3)[0] else "no event"}
    os.open(first + "fifo", os.O_RDONLY | os.O_NONBLOCK)
    results["fifo"] = try_call(lambda: os.open(second + "fifo", os.O_WRONLY | os.O_NONBLOCK) and "ok")
    with socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as connection:
        os.chdir(first)  # An absolute path can exceed the size of sun_path.
        listener.bind("socket")
        listener.listen()
        os.chdir(second)
        results["socket"] = try_call(connection.connect, "socket") or "ok"
    return results


compare_with_local_disk(use_objects_of_other_client)
