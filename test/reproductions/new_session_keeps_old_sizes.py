#!/usr/bin/python3
# reproduction: bug=journal-15 set=long expected=old_size_count=[1-9]
"""journal-15: a mount that has lost its session answers calls before it has refreshed the sizes of all its open files."""
import fcntl
import multiprocessing
import os
import signal
import struct
import sys
import termios
import traceback

from harness import Cluster, write_file

FILE_COUNT = 500


def truncate_after_eviction(cluster, names, are_open):
    """This process has no descriptor on the stopped mount, whose close would block the execve of a child."""
    assert are_open.wait(60), "the files were not opened within 60 s"
    cluster.send_signal("client0", signal.SIGSTOP)
    try:
        cluster.run_admin("evict", "client0", "--force").check_returncode()
        for name in names:
            os.truncate(cluster.get_path(1, name), 1)
    finally:
        cluster.send_signal("client0", signal.SIGCONT)


def run_scenario(cluster):
    names, are_open = [f"file{index}" for index in range(FILE_COUNT)], multiprocessing.Event()
    for name in names:
        write_file(cluster.get_path(1, name), b"content")
    truncator = cluster.start_child(truncate_after_eviction, cluster, names, are_open)
    readers = [os.open(cluster.get_path(0, name), os.O_RDONLY) for name in names]
    are_open.set()
    cluster.wait_for_result(truncator)
    os.statvfs(cluster.get_path(0))
    sizes = [struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))[0] for reader in readers]
    for reader in readers:
        os.close(reader)
    return FILE_COUNT - sizes.count(1)


try:
    with Cluster(2) as cluster:
        old_size_count = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"old_size_count={old_size_count}")
sys.exit(int(old_size_count > 0))
