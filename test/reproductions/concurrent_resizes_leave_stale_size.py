#!/usr/bin/python3
# reproduction: bug=client-6 set=long expected=pass
"""After two clients have resized a file at the same time, and both calls have returned, one kernel has an old size.

Client 0 appends. Client 1 calls fallocate (default), or ftruncate with VARIANT=ftruncate. The script then
compares FIONREAD and sendfile on both clients with the size on a third. CONTROL=1 makes one call after the other.
"""
import fcntl
import os
import random
import struct
import sys
import termios
import threading
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, VARIANT, DURATION = get_option("CONTROL", 0) == 1, get_option("VARIANT", "fallocate"), get_option("DURATION", 15.0)
RECORD_SIZE, FILE_COUNT = 100, 6


def run_rounds(cluster, name):
    """Return the counts of rounds, of wrong FIONREAD results and of short sendfile results."""
    paths = [cluster.get_path(index, name) for index in range(3)]
    write_file(paths[0], b"r" * RECORD_SIZE)
    appender, resizer = os.open(paths[0], os.O_WRONLY | os.O_APPEND), os.open(paths[1], os.O_WRONLY)
    readers, sink = [os.open(path, os.O_RDONLY) for path in paths[:2]], os.open(os.devnull, os.O_WRONLY)
    size, round_count, wrong_count, short_count = RECORD_SIZE, 0, 0, 0
    end = time.monotonic() + DURATION

    def append_record():
        time.sleep(random.random() * 0.003)
        os.write(appender, b"r" * RECORD_SIZE)

    while time.monotonic() < end:
        thread = threading.Thread(target=append_record)
        thread.start()
        if IS_CONTROL:
            thread.join()
        time.sleep(random.random() * 0.003)
        if VARIANT == "fallocate":
            os.posix_fallocate(resizer, 0, size + RECORD_SIZE)
        else:
            os.ftruncate(resizer, size + RECORD_SIZE // 2)
        thread.join()
        cached_sizes = [struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))[0] for reader in readers]
        sent_sizes = [size + os.sendfile(sink, reader, size, 4096) for reader in readers]
        size = os.stat(paths[2]).st_size
        round_count += 1
        wrong_count += cached_sizes != [size, size]
        short_count += min(sent_sizes) < size
    return round_count, wrong_count, short_count


def main():
    with Cluster(3) as cluster:
        children = [cluster.start_child(run_rounds, cluster, f"log{index}") for index in range(FILE_COUNT)]
        round_count, wrong_count, short_count = map(sum, zip(*[cluster.wait_for_result(child) for child in children]))
    return wrong_count + short_count > 0, f"rounds={round_count} wrong_fionread={wrong_count} short_sendfiles={short_count}"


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
