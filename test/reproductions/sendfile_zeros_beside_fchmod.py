#!/usr/bin/python3
# reproduction: bug=client-5 set=long expected=pass
"""sendfile on client 1 delivers NUL bytes that the file never had. There is no mapping and no fault.

Client 0 appends to a log. On client 1, processes follow it with sendfile, and others call fchmod on it.
CONTROL=1 omits the fchmod calls. LOCAL=1 runs everything on the local disk.
"""
import os
import random
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, IS_LOCAL, DURATION = get_option("CONTROL", 0) == 1, get_option("LOCAL", 0) == 1, get_option("DURATION", 40.0)
FILE_COUNT = 5


def repeat_call(function):
    """Return the sum of function's results."""
    total, end = 0, time.monotonic() + DURATION
    while time.monotonic() < end:
        total += function()
        time.sleep(random.random() * 0.001)
    return total


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    return repeat_call(lambda: os.write(descriptor, b"r" * 100) and 0)


def change_mode(path):
    descriptor = os.open(path, os.O_RDONLY)
    return repeat_call(lambda: os.fchmod(descriptor, 0o644) or 0)


def count_wrong_transfers(path):
    descriptor, copy, end_offset = os.open(path, os.O_RDONLY), os.memfd_create("copy"), 0

    def has_zeros():
        nonlocal end_offset
        os.lseek(copy, 0, os.SEEK_SET)
        offset = max(end_offset - 1000, 0)
        size = os.sendfile(copy, descriptor, offset, 1 << 16)
        end_offset = offset + size
        return b"\0" in os.pread(copy, size, 0)

    return repeat_call(has_zeros)


def main():
    with Cluster(2) as cluster:
        children = []
        for name in [f"log{index}" for index in range(FILE_COUNT)]:
            paths = [f"{cluster.local_directory}/{name}" if IS_LOCAL else cluster.get_path(index, name) for index in range(2)]
            write_file(paths[0])
            children.append(cluster.start_child(append_records, paths[0]))
            for function in [count_wrong_transfers] * 2 + [change_mode] * (0 if IS_CONTROL else 2):
                children.append(cluster.start_child(function, paths[1]))
        wrong_count = sum(cluster.wait_for_result(child) for child in children)
    return wrong_count > 0, f"transfers_with_zeros={wrong_count}"


def run_main(main):
    """Exit with 1 if main reports the bug, with 0 if not, and with 2 after an exception."""
    try:
        has_bug, result_line = main()
    except Exception as error:
        traceback.print_exc()
        print(f"setup_failed: {error!r}")
        sys.exit(2)
    print(result_line)
    sys.exit(int(has_bug))


run_main(main)
