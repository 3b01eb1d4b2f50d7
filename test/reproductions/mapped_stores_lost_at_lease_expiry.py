#!/usr/bin/python3
# reproduction: bug=journal-3 set=long expected=pass
"""Row 3 of part 3: a mount that is paused for longer than its lease discards dirty mapped pages without an error.

A process maps a file, closes the descriptor, stores, and calls munmap after the pause. No other client uses the file.
The lease is set to 10 s in cluster.toml, and the mount is paused for 14 s. CONTROL=1 pauses it for 5 s.
"""
import ctypes
import mmap
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

PAUSE_TIME = 5 if get_option("CONTROL", 0) else 14
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p


def store_across_pause(cluster):
    write_file(cluster.get_path(0, "table"), b"old")
    descriptor = os.open(cluster.get_path(0, "table"), os.O_RDWR)
    address = ctypes.c_void_p(libc.mmap(None, 3, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
    os.close(descriptor)
    ctypes.memmove(address, b"new", 3)
    cluster.send_signal("client0", signal.SIGSTOP)
    time.sleep(PAUSE_TIME)
    cluster.send_signal("client0", signal.SIGCONT)
    time.sleep(3)
    unmap_result = libc.munmap(address, 3)
    with open(cluster.get_path(1, "table")) as table:
        return unmap_result, table.read()


try:
    cluster = Cluster(2)
    write_file(cluster.directory + "/cluster.toml", b'lease = "10s"\n')
    with cluster:
        unmap_result, content = store_across_pause(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"munmap returned {unmap_result}; the file has {content!r}, expected 'new'")
sys.exit(int(content != "new"))
