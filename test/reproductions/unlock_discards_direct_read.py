#!/usr/bin/python3
# reproduction: bug=mapping-2 set=long expected=pass
"""mapping-2: an unlock on the same mount silently discards what an O_DIRECT read stores in a shared mapping.

One process reads a local file into the mapping. Another locks and unlocks the last byte of the mapped file,
which is outside the buffer. TMPDIR must support O_DIRECT. CONTROL=1 locks another file.
"""
import fcntl
import mmap
import os
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, BUFFER_SIZE, PAGE_SIZE, ROUND_COUNT = get_option("CONTROL", 0), 16 << 20, 4096, get_option("ROUND_COUNT", 4)


def lock_repeatedly(descriptor):
    while True:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, BUFFER_SIZE)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, BUFFER_SIZE)
        time.sleep(0.02)


def count_lost_pages(cluster, name):
    expected, source_path = os.urandom(BUFFER_SIZE), cluster.local_directory + "/source"
    write_file(source_path, expected)
    write_file(cluster.get_path(0, name), bytes(BUFFER_SIZE + 1))
    source, target = os.open(source_path, os.O_RDONLY | os.O_DIRECT), os.open(cluster.get_path(0, name), os.O_RDWR)
    mapping = mmap.mmap(target, BUFFER_SIZE)
    locker = cluster.start_child(lock_repeatedly, os.open(cluster.get_path(0, "other"), os.O_RDWR | os.O_CREAT) if IS_CONTROL else target)
    try:
        assert os.preadv(source, [mapping], 0) == BUFFER_SIZE
    finally:
        cluster.kill_child(locker)
    mapping.flush()
    os.fsync(target)
    with open(cluster.get_path(1, name), "rb") as result:
        actual = result.read()
    return sum(actual[offset : offset + PAGE_SIZE] != expected[offset : offset + PAGE_SIZE] for offset in range(0, BUFFER_SIZE, PAGE_SIZE))


def run_scenario(cluster):
    lost_counts = [
        cluster.wait_for_result(cluster.start_child(count_lost_pages, cluster, f"target-{index}")) for index in range(ROUND_COUNT)
    ]
    print(f"page_count={BUFFER_SIZE // PAGE_SIZE} lost_page_counts={lost_counts}")
    return 2 if None in lost_counts else int(any(lost_counts))


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
