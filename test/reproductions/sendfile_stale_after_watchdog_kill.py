#!/usr/bin/python3
# reproduction: bug=history-4 set=long expected=sendfile=old
"""history-4: sendfile returns old data after a mount was killed together with its watchdog."""
import contextlib
import glob
import os
import signal
import sys
import traceback

from harness import Cluster, format_error, write_file


def read_with_sendfile(descriptor):
    output = os.memfd_create("output")
    try:
        return os.pread(output, os.sendfile(output, descriptor, 0, 3), 0).decode()
    except OSError as error:
        return format_error(error)


def list_children(pid):
    children = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with open(path) as listing:
            children += map(int, listing.read().split())
    return children


def run_scenario(cluster):
    write_file(cluster.get_path(1, "file"), b"old")
    descriptor, mount = os.open(cluster.get_path(0, "file"), os.O_RDONLY), cluster.get_pid("client0")
    assert read_with_sendfile(descriptor) == "old"
    (watchdog,) = list_children(mount)
    for number in signal.SIGSTOP, signal.SIGKILL:
        os.kill(watchdog, number)
        os.kill(mount, number)
    with open(cluster.get_path(1, "file"), "r+b") as file:
        file.write(b"new")
    sent = read_with_sendfile(descriptor)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    return sent == "old", f"sendfile={sent}"


try:
    with Cluster(2) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
