#!/usr/bin/python3
# reproduction: bug=mount-1 set=long expected=pass
"""read(2) into a MAP_SHARED mapping returns its full count, msync succeeds, and the bytes are not in the file.

One process copies a source file into a mapped target file with pread, and calls msync after each block. The trigger is a second process that
opens and closes the target read-only on the same mount (TRIGGER=open), or reads one byte of it on another
mount (TRIGGER=remote_read). CONTROL=1 omits that process. LOCAL=1 runs with the trigger on a local disk.
"""
import mmap
import os
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

FILE_SIZE, BLOCK_SIZE, PAGE_SIZE = get_option("FILE_SIZE", 4 << 20), get_option("BLOCK_SIZE", 16 << 10), 4096
ROUND_COUNT, TRIGGER = get_option("ROUNDS", 5), get_option("TRIGGER", "open")


def poll_target(path):
    while True:
        descriptor = os.open(path, os.O_RDONLY)
        if TRIGGER == "remote_read":
            os.pread(descriptor, 1, 0)
        os.close(descriptor)
        time.sleep(get_option("INTERVAL", 0.01))


def copy_into_mapping(source_path, target_path):
    source, target = os.open(source_path, os.O_RDONLY), os.open(target_path, os.O_RDWR)
    with mmap.mmap(target, FILE_SIZE) as mapping:
        with memoryview(mapping) as view:
            for offset in range(0, FILE_SIZE, BLOCK_SIZE):
                count = os.preadv(source, [view[offset : offset + BLOCK_SIZE]], offset)
                assert count == BLOCK_SIZE, f"pread at {offset} returned {count}, expected {BLOCK_SIZE}"
                mapping.flush(offset, BLOCK_SIZE)
    os.fsync(target)
    os.close(target)
    os.close(source)


def count_lost_pages(cluster):
    get_path = (lambda _, name: f"{cluster.local_directory}/{name}") if get_option("LOCAL", 0) else cluster.get_path
    expected, lost_counts = os.urandom(FILE_SIZE), []
    write_file(get_path(0, "source"), expected)
    for index in range(ROUND_COUNT):
        name = f"target{index}"
        write_file(get_path(0, name))
        os.truncate(get_path(0, name), FILE_SIZE)
        poller = None if get_option("CONTROL", 0) else cluster.start_child(poll_target, get_path(int(TRIGGER == "remote_read"), name))
        copy_into_mapping(get_path(0, "source"), get_path(0, name))
        if poller:
            cluster.kill_child(poller)
        with open(get_path(1, name), "rb") as target:
            actual = target.read()
        lost_counts.append(
            sum(actual[offset : offset + PAGE_SIZE] != expected[offset : offset + PAGE_SIZE] for offset in range(0, FILE_SIZE, PAGE_SIZE))
        )
    return lost_counts


try:
    with Cluster(2) as cluster:
        lost_counts = count_lost_pages(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"lost_page_counts={lost_counts} of {FILE_SIZE // PAGE_SIZE} pages in each copy; every pread, msync, fsync and close succeeded")
sys.exit(int(any(lost_counts)))
