#!/usr/bin/python3
# reproduction: bug=journal-15 set=long expected=size_while_paused=3$
"""journal-15: the kernel of a paused mount keeps an open file's size after another client's append has returned."""
import array
import fcntl
import os
import signal
import sys
import termios
import traceback

from harness import Cluster, write_file


def run_scenario(cluster):
    write_file(cluster.get_path(1, "file"), b"old")
    with open(cluster.get_path(0, "file"), "rb", buffering=0) as reader:
        size = array.array("i", [0])
        cluster.send_signal("client0", signal.SIGSTOP)
        try:
            with open(cluster.get_path(1, "file"), "ab", buffering=0) as writer:
                writer.write(b"new")
            fcntl.ioctl(reader, termios.FIONREAD, size)
        finally:
            cluster.send_signal("client0", signal.SIGCONT)
        assert os.fstat(reader.fileno()).st_size == 6, "the append is missing"
    return size[0] != 6, f"size_while_paused={size[0]}"


try:
    with Cluster(2) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
