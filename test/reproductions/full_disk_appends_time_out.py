#!/usr/bin/python3
# reproduction: bug=storage-9 set=long expected=pass
"""On a full disk, appends to a shared log give ETIMEDOUT instead of ENOSPC while any file is being unlinked.

Each of CLIENT_COUNT mounts appends once, and one more mount creates and unlinks an empty file ten times a second.
CONTROL=1 omits the unlinks.
"""
import collections
import contextlib
import os
import signal
import sys
import time
import traceback

from harness import Cluster, create_and_unlink, format_error, get_option, write_file

is_control = get_option("CONTROL", 0)
client_count = get_option("CLIENT_COUNT", 130)


def fill_disk(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    offset, step = os.fstat(descriptor).st_size, 64 << 20
    while step >= 4096:
        try:
            os.posix_fallocate(descriptor, offset, step)
            offset += step
        except OSError:
            step //= 2
    os.close(descriptor)


def unlink_repeatedly(path):
    while True:
        with contextlib.suppress(OSError):
            create_and_unlink(path)
        time.sleep(0.1)


def append_once(path, ready_pipe, start_pipe):
    signal.alarm(100)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(ready_pipe, b"x")
    os.read(start_pipe, 1)
    start = time.monotonic()
    try:
        os.write(descriptor, b"x" * 65536)
        result = "ok"
    except OSError as error:
        result = format_error(error)
    return result, time.monotonic() - start


def main():
    with Cluster(client_count=client_count + 1, image_size=512 << 20) as cluster:
        write_file(cluster.get_path(client_count, "build.log"))
        fill_disk(cluster.get_path(client_count, "filler"))
        if not is_control:
            cluster.start_child(unlink_repeatedly, cluster.get_path(client_count, "job.lock"))
        (ready_read, ready_write), (start_read, start_write) = os.pipe(), os.pipe()
        children = [
            cluster.start_child(append_once, cluster.get_path(index, "build.log"), ready_write, start_read) for index in range(client_count)
        ]
        signal.alarm(100)
        for _ in children:
            os.read(ready_read, 1)
        signal.alarm(0)
        os.write(start_write, bytes(client_count))
        results = [cluster.wait_for_result(child) for child in children]
    counts = collections.Counter(result for result, _ in results)
    print(f"{client_count} appends on a full disk: {dict(counts)}; slowest {max(duration for _, duration in results):.1f} s")
    return int(counts["ENOSPC"] != client_count)


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
