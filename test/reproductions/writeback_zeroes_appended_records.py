#!/usr/bin/python3
# reproduction: bug=client-3 set=long expected=pass
"""Acknowledged appends of client 0 become zeros on the server. There is no fault.

Client 0 appends records. On client 1, one process sets the last byte of the latest acknowledged record through
a shared mapping, and another changes the file's attributes, as VARIANT selects: fchmod (default) or utime.
With VARIANT=open, two processes only open and close the file instead; that is rarer, so use DURATION=90.
CONTROL=1 omits that second process. LOCAL=1 runs everything on the local disk.
"""
import ctypes
import mmap
import os
import random
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, IS_LOCAL = get_option("CONTROL", 0) == 1, get_option("LOCAL", 0) == 1
VARIANT, DURATION = get_option("VARIANT", "fchmod"), get_option("DURATION", 25.0)
RECORD_SIZE, MAPPING_SIZE, FILE_COUNT = 100, 1 << 28, 6


def repeat_call(function):
    end = time.monotonic() + DURATION
    while time.monotonic() < end:
        function()
        time.sleep(random.random() * 0.002)


def append_records(path, acknowledged_size):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)

    def append_record():
        acknowledged_size.value += os.write(descriptor, b"r" * RECORD_SIZE)

    repeat_call(append_record)
    os.fsync(descriptor)
    os.close(descriptor)
    return True


def mark_records(path, acknowledged_size):
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    address = libc.mmap(None, MAPPING_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, os.open(path, os.O_RDWR), 0)
    repeat_call(lambda: ctypes.memset(address + acknowledged_size.value - 1, ord("m"), 1))
    return libc.msync(ctypes.c_void_p(address), MAPPING_SIZE, 4) == 0


def use_attributes(path):
    descriptor = os.open(path, os.O_RDONLY)
    calls = {
        "fchmod": lambda: os.fchmod(descriptor, 0o644),
        "utime": lambda: os.utime(path),
        "open": lambda: os.close(os.open(path, os.O_RDONLY)),
    }
    repeat_call(calls[VARIANT])
    return True


def main():
    with Cluster(2) as cluster:
        children, content = [], b""

        def get_path(client_index, name):
            return f"{cluster.local_directory}/{name}" if IS_LOCAL else cluster.get_path(client_index, name)

        names = [f"log{index}" for index in range(FILE_COUNT)]
        for name in names:
            write_file(get_path(0, name), b"r" * RECORD_SIZE)
            acknowledged_size = ctypes.c_long.from_buffer(mmap.mmap(-1, 8))
            acknowledged_size.value = RECORD_SIZE
            children.append(cluster.start_child(append_records, get_path(0, name), acknowledged_size))
            children.append(cluster.start_child(mark_records, get_path(1, name), acknowledged_size))
            children += [
                cluster.start_child(use_attributes, get_path(1, name)) for _ in range(0 if IS_CONTROL else 2 if VARIANT == "open" else 1)
            ]
        successes = {cluster.wait_for_result(child) for child in children}
        for name in names:
            with open(get_path(0, name), "rb") as log:
                content += log.read()
    records = [content[offset : offset + RECORD_SIZE] for offset in range(0, len(content), RECORD_SIZE)]
    damaged_count = sum(b"\0" in record for record in records)
    if not damaged_count and not all(successes):
        raise RuntimeError(f"a worker failed: {successes}")
    return (
        damaged_count > 0,
        f"records={len(records)} with_zeros={damaged_count} all_zeros={records.count(bytes(RECORD_SIZE))} workers_succeeded={successes}",
    )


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
