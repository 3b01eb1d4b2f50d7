#!/usr/bin/python3
# reproduction: bug=realwork-5 set=long expected=has_zeros=True
"""sendfile that follows a growing log delivers NUL bytes if its caller is preempted.

The readers have idle priority, beside one busy process for each CPU. CONTROL=1 follows the log with pread.
"""
import multiprocessing
import os
import random
import time

from harness import Cluster, get_option, run_scenario_and_exit, write_file

IS_CONTROL, DURATION_SECONDS, CLIENT_COUNT, READER_COUNT = get_option("CONTROL", 0), get_option("DURATION_SECONDS", 240), 2, get_option("READER_COUNT", 8)


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"r" * 64)
        time.sleep(random.uniform(0, 0.005))


def preempt_readers(cpu):
    os.sched_setaffinity(0, [cpu])
    while True:
        end = time.monotonic() + random.uniform(0, 0.03)
        while time.monotonic() < end:
            pass
        time.sleep(random.uniform(0, 0.005))


def follow_log(path, has_zeros):
    """Return the number of copies that had data."""
    source, output = os.open(path, os.O_RDONLY), os.memfd_create("output")
    offset, copy_count, end = 0, 0, time.monotonic() + DURATION_SECONDS
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while time.monotonic() < end and not has_zeros.value:
        os.lseek(output, 0, os.SEEK_SET)
        count = os.write(output, os.pread(source, 1 << 20, offset)) if IS_CONTROL else os.sendfile(output, source, offset, 1 << 20)
        if 0 in os.pread(output, count, 0):
            has_zeros.value = True
        offset, copy_count = offset + count, copy_count + bool(count)
    return copy_count


def run_scenario():
    has_zeros = multiprocessing.RawValue("b")
    with Cluster(CLIENT_COUNT) as cluster:
        paths = [cluster.get_path(index, "log") for index in range(CLIENT_COUNT)]
        write_file(paths[0])
        for path in paths:
            cluster.start_child(append_records, path)
        for cpu in os.sched_getaffinity(0):
            cluster.start_child(preempt_readers, cpu)
        readers = [cluster.start_child(follow_log, paths[index % CLIENT_COUNT], has_zeros) for index in range(READER_COUNT)]
        copy_count = sum(map(cluster.wait_for_result, readers))
    return has_zeros.value, f"has_zeros={bool(has_zeros.value)} copy_count={copy_count}"


run_scenario_and_exit(run_scenario)
