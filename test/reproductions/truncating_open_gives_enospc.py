#!/usr/bin/python3
# reproduction: bug=client-7 set=long expected=pass
"""write or msync gives ENOSPC on an empty volume, after an open with O_TRUNC of a file that has a dirty mapped page.

Client 0 stores through a shared mapping, and rewrites the file with O_TRUNC, while client 1 reads it.
CONTROL=1 omits the reader.
"""
import mmap
import os
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, measure_calls, write_file

IS_CONTROL, DURATION = get_option("CONTROL", 0) == 1, get_option("DURATION", 10.0)
FILE_SIZE = 4096


def read_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    return measure_calls(lambda: os.pread(descriptor, 1, 0), DURATION, 0.001)


def rewrite_repeatedly(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), FILE_SIZE)
    round_count, failures, end = 0, {}, time.monotonic() + DURATION
    while time.monotonic() < end:
        round_count += 1
        mapping[0] = ord("m")
        descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
        for function, arguments in [(os.write, (descriptor, b"w" * FILE_SIZE)), (os.close, (descriptor,)), (mapping.flush, ())]:
            try:
                function(*arguments)
            except OSError as error:
                key = f"{function.__name__}:{format_error(error)}"
                failures[key] = failures.get(key, 0) + 1
        os.truncate(path, FILE_SIZE)  # the next store needs the page even after a failed write
    return {"count": round_count, "errors": failures}


def main():
    with Cluster(2) as cluster:
        write_file(cluster.get_path(0, "file"), b"w" * FILE_SIZE)
        if not IS_CONTROL:
            cluster.start_child(read_repeatedly, cluster.get_path(1, "file"))
        result = cluster.wait_for_result(cluster.start_child(rewrite_repeatedly, cluster.get_path(0, "file")))
    return bool(result["errors"]), f"rounds={result['count']} errors={result['errors']}"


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
