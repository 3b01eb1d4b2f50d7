#!/usr/bin/python3
# reproduction: bug=core-8 set=long expected=pass
"""core-8: an append that gives ENOSPC advances the mtime, and a restart of the server sets it back.

CONTROL=1 leaves the failed append out.
"""
import errno
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL = get_option("CONTROL", 0)


def run_scenario(cluster):
    filler = os.open(cluster.get_path(0, "filler"), os.O_CREAT | os.O_WRONLY)
    descriptor = os.open(cluster.get_path(0, "log"), os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.posix_fallocate(descriptor, 0, 100)
    offset, length = 0, 1 << 29
    while length >= 1 << 16:
        try:
            os.posix_fallocate(filler, offset, length)
            offset += length
        except OSError:
            length //= 2
    os.write(descriptor, b"record\n")
    before_failure = os.fstat(descriptor).st_mtime_ns
    time.sleep(0.05)
    if not IS_CONTROL:
        try:
            os.write(descriptor, b"x" * 900_000)
            raise RuntimeError("the append succeeded on a full disk")
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    os.close(descriptor)
    os.close(filler)
    before_restart = os.stat(cluster.get_path(1, "log")).st_mtime_ns
    cluster.send_signal("server0", signal.SIGKILL)
    cluster.run_command("start", "server0")
    after_restart = os.stat(cluster.get_path(1, "log")).st_mtime_ns
    print(
        f"mtime_change_ms: by_failed_append={(before_restart - before_failure) / 1e6:.1f} by_restart={(after_restart - before_restart) / 1e6:.1f}"
    )
    return int(after_restart != before_restart)


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
