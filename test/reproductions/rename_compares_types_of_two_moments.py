#!/usr/bin/python3
# reproduction: bug=journal-42 set=long expected=nelfs=\['EISDIR'\]
"""rename of a file onto an open directory gives EISDIR, although another client never lets both have those names together."""
import multiprocessing
import os
import time

from deployment import try_call, write_file
from harness import compare_with_local_disk

DURATION_SECONDS, MAX_CALL_COUNT = 90, 1_000_000


def alternate_names(directory):
    os.chdir(directory)
    while True:
        write_file("source")
        try_call(os.unlink, "source")
        try_call(os.unlink, "target")  # the file, if the other client has renamed it
        os.rename("directory", "target")
        os.rename("target", "directory")


def rename_during_changes(first, second):
    os.mkdir(first + "directory")
    os.open(second + "directory", os.O_DIRECTORY)
    source_base, target_base = (os.open(second, os.O_PATH) for _ in range(2))  # Two descriptors keep the lookups apart.
    changer, results, end = multiprocessing.Process(target=alternate_names, args=(first,)), set(), time.monotonic() + DURATION_SECONDS
    changer.start()
    for _ in range(MAX_CALL_COUNT):
        if time.monotonic() > end or "EISDIR" in results:
            break
        results.add(try_call(lambda: os.rename("source", "target", src_dir_fd=source_base, dst_dir_fd=target_base)))
    assert changer.is_alive()
    changer.kill()
    return sorted(results - {None, "ENOENT"})


compare_with_local_disk(rename_during_changes)
