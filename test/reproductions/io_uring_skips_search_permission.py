#!/usr/bin/python3
# reproduction: bug=callers-7 set=quick expected=pass
"""After an io_uring request has followed a symlink to `private`, later ones resolve private/../file without search permission.

CONTROL=1 follows no symlink.
"""
import ctypes
import os
import sys
import traceback

from harness import Cluster, get_option, write_file
from io_uring_ring import AT_FDCWD, OP_STATX, Ring

IS_CONTROL, STATX_BASIC_STATS = get_option("CONTROL", 0) == 1, 0x7FF


def stat_paths(directory):
    os.chdir(directory)
    os.mkdir("private", 0o700)
    os.symlink("private", "link")
    write_file("file")
    os.setgroups([])
    os.setgid(5001)
    os.setuid(5001)
    ring, status, results = Ring(), ctypes.create_string_buffer(256), []
    for name in [b"private/../file", b"private" if IS_CONTROL else b"link", b"private/../file"] * 3:
        path = ctypes.create_string_buffer(name)
        results.append(ring.run_request(OP_STATX, AT_FDCWD, ctypes.addressof(path), STATX_BASIC_STATS, ctypes.addressof(status)))
    return results


def main():
    with Cluster(1, options=["--identity", "client"]) as cluster:
        expected, actual = (
            cluster.wait_for_result(cluster.start_child(stat_paths, directory))
            for directory in (cluster.local_directory, cluster.get_path(0))
        )
    if None in (expected, actual):
        raise RuntimeError("a child process returned no result")
    print(f"local={expected} nelfs={actual}")
    return int(actual != expected)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
