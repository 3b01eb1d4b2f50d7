#!/usr/bin/python3
# reproduction: bug=faults-3 set=long expected=result=(ETIMEDOUT|EIO) target_offset=0 target_size=[1-9]
"""faults-3: a copy_file_range that an outage fails returns -1, and has copied a part of its range.

The server is paused for 27 s once the target has its first bytes. CONTROL=1 pauses it for 5 s.
The error is ETIMEDOUT if the pause meets a read or the flush, and EIO if it meets a write.
"""
import concurrent.futures
import os
import signal
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
COPY_SIZE = 128 << 20


def copy_range(source, target):
    try:
        return os.copy_file_range(source, target, COPY_SIZE)
    except OSError as error:
        return format_error(error)


def run_scenario(cluster):
    write_file(cluster.get_path(0, "source"), b"s" * COPY_SIZE)
    source = os.open(cluster.get_path(0, "source"), os.O_RDONLY)
    target = os.open(cluster.get_path(0, "target"), os.O_CREAT | os.O_WRONLY)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        copying = executor.submit(copy_range, source, target)
        while os.stat(cluster.get_path(1, "target")).st_size == 0:
            time.sleep(0.001)
        cluster.send_signal("server0", signal.SIGSTOP)
        if copying.done():
            raise RuntimeError("the copy ended before the pause")
        time.sleep(5 if IS_CONTROL else 27)
        cluster.send_signal("server0", signal.SIGCONT)
    result, size = copying.result(), os.stat(cluster.get_path(1, "target")).st_size
    print(f"result={result} target_offset={os.lseek(target, 0, os.SEEK_CUR)} target_size={size} of {COPY_SIZE}")
    return int(size not in (0, COPY_SIZE) if isinstance(result, str) else size != result)


try:
    with Cluster(2, 1, image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
