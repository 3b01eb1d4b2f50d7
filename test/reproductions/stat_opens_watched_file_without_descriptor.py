#!/usr/bin/python3
# reproduction: bug=caches-2 set=long expected=event_count=[1-9]
"""caches-2: a stat gives a watch false events if the file is mapped by a program that has closed its descriptor."""
import ctypes
import mmap
import os
import sys
import traceback

from harness import Cluster, write_file

IN_CLOSE_NOWRITE, IN_OPEN, EVENT_SIZE, PAGE_SIZE = 0x10, 0x20, 16, 4096


def count_stat_events(mapped_path, other_path):
    libc, descriptor = ctypes.CDLL(None), os.open(mapped_path, os.O_RDWR)
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, ctypes.c_size_t(PAGE_SIZE), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    watch = libc.inotify_init1(os.O_NONBLOCK)
    libc.inotify_add_watch(watch, mapped_path.encode(), IN_OPEN | IN_CLOSE_NOWRITE)
    ctypes.memset(address, 1, 1)
    os.stat(other_path)
    try:
        return len(os.read(watch, PAGE_SIZE)) // EVENT_SIZE
    except BlockingIOError:
        return 0


try:
    with Cluster(2) as cluster:
        write_file(cluster.get_path(1, "file"), bytes(PAGE_SIZE))
        event_count = cluster.wait_for_result(cluster.start_child(count_stat_events, cluster.get_path(0, "file"), cluster.get_path(1, "file")))
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"event_count={event_count}")
sys.exit(int(event_count > 0))
