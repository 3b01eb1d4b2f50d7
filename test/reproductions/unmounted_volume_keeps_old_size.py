#!/usr/bin/python3
# reproduction: bug=journal-15 set=long expected=pass
"""journal-15: a file that is open on a lazily unmounted volume keeps its size after another client's truncation."""
import fcntl
import os
import struct
import subprocess
import sys
import termios
import traceback

from harness import Cluster, write_file


def run_scenario(cluster):
    write_file(cluster.get_path(1, "file"), b"content")
    with open(cluster.get_path(0, "file"), "rb") as reader:
        subprocess.run(["umount", "--lazy", "--internal-only", cluster.get_path(0)], check=True)
        os.truncate(cluster.get_path(1, "file"), 1)
        (cached_size,) = struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))
    return cached_size != 1, f"cached_size={cached_size} size=1"


try:
    with Cluster(2) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
