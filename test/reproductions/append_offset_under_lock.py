#!/usr/bin/python3
# reproduction: bug=14-3 set=long expected=pass
"""Two clients append under flock and record the file offset, while OBSERVERS other clients only stat the file."""
import fcntl
import os
import sys

from harness import Cluster, write_file


def count_wrong_offsets(cluster, name, observer_count):
    write_file(cluster.get_path(0, name))
    outputs = [open(cluster.get_path(index, name), "ab") for index in (0, 1)]
    for index in range(observer_count):
        os.stat(cluster.get_path(2 + index, name))
    wrong_count = 0
    for index in range(100):
        output = outputs[index % 2]
        fcntl.flock(output, fcntl.LOCK_EX)
        output.write(b"x" * 100)
        output.flush()
        wrong_count += output.tell() != 100 * (index + 1)
        fcntl.flock(output, fcntl.LOCK_UN)
        if index % 10 == 0:
            for observer in range(observer_count):
                os.stat(cluster.get_path(2 + observer, name))
    for output in outputs:
        output.close()
    return wrong_count


def count_wrong_offsets_with_writers(cluster, name, writer_count):
    write_file(cluster.get_path(0, name))
    outputs = [open(cluster.get_path(index, name), "ab") for index in range(writer_count)]
    wrong_count = 0
    for index in range(100):
        output = outputs[index % writer_count]
        fcntl.flock(output, fcntl.LOCK_EX)
        output.write(b"x" * 100)
        output.flush()
        wrong_count += output.tell() != 100 * (index + 1)
        fcntl.flock(output, fcntl.LOCK_UN)
    for output in outputs:
        output.close()
    return wrong_count


with Cluster(20) as cluster:
    for count in (15, 16):
        print(f"2 writers, {count} clients that stat: wrong tell() of 100:", count_wrong_offsets(cluster, f"observed{count}", count))
    for count in (17, 18):
        wrong_count = count_wrong_offsets_with_writers(cluster, f"written{count}", count)
        print(f"{count} writers: wrong tell() of 100:", wrong_count)
print(f"wrong_offset_count={wrong_count}")
sys.exit(wrong_count > 0)
