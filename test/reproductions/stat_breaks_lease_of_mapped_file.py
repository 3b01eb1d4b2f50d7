#!/usr/bin/python3
# reproduction: bug=caches-2 set=long expected=pass
"""caches-2: a stat of a mapped file opens it on the page owner's mount. No fault.

A process on client 0 has the file mapped, with a write lease and an inotify watch. Client 1 calls stat.
The holder gets SIGIO, whose default action ends it, and the watch reports an open and a close.
CONTROL=1 leaves the stat out. LOCAL=1 uses a local directory.
"""
import ctypes
import fcntl
import mmap
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL, IS_LOCAL = get_option("CONTROL", 0), get_option("LOCAL", 0)
IN_CLOSE_NOWRITE, IN_OPEN, EVENT_SIZE = 0x10, 0x20, 16
libc = ctypes.CDLL(None)


def measure_stat_effects(paths):
    """Return the number of inotify events from one stat, and of SIGIO signals from a second."""
    signals = []
    signal.signal(signal.SIGIO, lambda *_: signals.append(1))
    descriptor = os.open(paths[0], os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 4096)
    mapping, watch = mmap.mmap(descriptor, 4096), libc.inotify_init1(os.O_NONBLOCK)
    libc.inotify_add_watch(watch, paths[0].encode(), IN_OPEN | IN_CLOSE_NOWRITE)
    for has_lease in (False, True):
        if has_lease:
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        mapping[0] = 1
        if not IS_CONTROL:
            os.stat(paths[1])
        time.sleep(0.5)
    try:
        return len(os.read(watch, 4096)) // EVENT_SIZE, len(signals)
    except BlockingIOError:
        return 0, len(signals)


def run_scenario(cluster):
    paths = [cluster.local_directory + "/file" if IS_LOCAL else cluster.get_path(index, "file") for index in range(2)]
    event_count, signal_count = cluster.wait_for_result(cluster.start_child(measure_stat_effects, paths))
    print(f"stat caused {event_count} inotify open or close events and {signal_count} SIGIO signals; expected 0 and 0")
    return int(event_count + signal_count > 0)


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
