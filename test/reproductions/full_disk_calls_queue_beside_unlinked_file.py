#!/usr/bin/python3
# reproduction: bug=redo-1 set=long expected=pass
"""redo-1: on a full disk, calls that queue in one mount's kernel take 300 ms each while any unlinked file is open.

PROCESS_COUNT processes of one mount each make one CALL: "mkdir" in one directory, or "append" to one file.
CONTROL=1 closes the unlinked file, which is empty and on another mount, beforehand.
"""
import collections
import os
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL, PROCESS_COUNT, CALL = get_option("CONTROL", 0), get_option("PROCESS_COUNT", 128), get_option("CALL", "append")


def fill_disk(path):
    with open(path, "wb") as filler:
        offset, step = 0, 64 << 20
        while step >= 4096:
            try:
                os.posix_fallocate(filler.fileno(), offset, step)
                offset += step
            except OSError:
                step //= 2


def make_call(cluster, index, start_time):
    descriptor = os.open(cluster.get_path(0, "build.log"), os.O_WRONLY | os.O_APPEND)
    time.sleep(max(0, start_time - time.monotonic()))
    start, result = time.monotonic(), "ok"
    try:
        if CALL == "append":
            os.write(descriptor, b"x" * 65536)
        else:
            os.mkdir(cluster.get_path(0, f"job{index}"))
    except OSError as error:
        result = format_error(error)
    return result, time.monotonic() - start


def run_scenario(cluster):
    write_file(cluster.get_path(0, "build.log"))
    unlinked = os.open(cluster.get_path(1, "unlinked"), os.O_CREAT | os.O_RDWR)
    os.unlink(cluster.get_path(1, "unlinked"))
    if IS_CONTROL:
        os.close(unlinked)
    fill_disk(cluster.get_path(1, "filler"))
    start_time = time.monotonic() + 3
    children = [cluster.start_child(make_call, cluster, index, start_time) for index in range(PROCESS_COUNT)]
    results = [cluster.wait_for_result(child) for child in children]
    counts, max_seconds = collections.Counter(result for result, _ in results), max(seconds for _, seconds in results)
    print(f"{PROCESS_COUNT} x {CALL} on a full disk: {dict(counts)}; slowest {max_seconds:.1f} s")
    return int(bool(set(counts) - {"ok", "ENOSPC"}) or max_seconds > 20)


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=512 << 20) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
