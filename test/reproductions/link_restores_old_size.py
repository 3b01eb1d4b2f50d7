#!/usr/bin/python3
# reproduction: bug=client-4 set=long expected=pass
"""A link(2) on client 1 that overlaps an append on client 0 leaves client 1's kernel with the old size.

After both calls have returned, and 0.5 s later too, sendfile on client 1's open descriptor ends before the appended record.
CONTROL=1 makes the link only after the append has returned.
"""
import os
import random
import sys
import threading
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL, DURATION = get_option("CONTROL", 0) == 1, get_option("DURATION", 30.0)
RECORD_SIZE, FILE_COUNT = 100, 12


def run_rounds(cluster, name):
    """Return the counts of rounds, of short results, and of those that were still short after 0.5 s."""
    os.mkdir(cluster.get_path(0, name))
    writer = os.open(cluster.get_path(0, name + "/log"), os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    reader, sink = os.open(path := cluster.get_path(1, name + "/log"), os.O_RDONLY), os.open(os.devnull, os.O_WRONLY)
    round_count = short_count = lasting_count = 0
    end = time.monotonic() + DURATION

    def append_record():
        time.sleep(random.random() * 0.01)
        os.write(writer, b"r" * RECORD_SIZE)

    def is_short():
        return os.sendfile(sink, reader, (round_count - 1) * RECORD_SIZE, RECORD_SIZE) < RECORD_SIZE

    while time.monotonic() < end:
        appender = threading.Thread(target=append_record)
        appender.start()
        if IS_CONTROL:
            appender.join()
        os.link(path, f"{path}.{round_count}")
        appender.join()
        round_count += 1
        if is_short():
            short_count += 1
            time.sleep(0.5)
            lasting_count += is_short()
    return round_count, short_count, lasting_count


def main():
    with Cluster(2) as cluster:
        children = [cluster.start_child(run_rounds, cluster, f"directory{index}") for index in range(FILE_COUNT)]
        round_count, short_count, lasting_count = map(sum, zip(*[cluster.wait_for_result(child) for child in children]))
    return short_count > 0, f"rounds={round_count} short_sendfiles={short_count} still_short_after_500_ms={lasting_count}"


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
