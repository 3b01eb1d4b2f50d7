#!/usr/bin/env python3
# reproduction: bug=mount-1 set=long expected=pass
"""A single process copies a file with read(2) into a shared mapping of its output. A server pause of
5 s, or a restart, loses the bytes of the read in progress. read, msync, fsync and close all succeed.

Usage: server_pause_loses_read_into_mapping.py NELFS_BINARY. FAULT is pause (default) or kill.
CONTROL=1 leaves out the fault.
"""
import mmap
import os
import signal
import sys
import time

from harness import Cluster, get_option, write_file

FILE_SIZE, PAGE_SIZE = 1 << 20, 4096


def end_outage(cluster, is_pause):
    time.sleep(5 if is_pause else 1)
    if is_pause:
        cluster.send_signal("server0", signal.SIGCONT)
    else:
        cluster.run_command("start", "server0")


try:
    with Cluster() as cluster:
        expected, is_pause = os.urandom(FILE_SIZE), get_option("FAULT", "pause") == "pause"
        write_file(cluster.get_path(0, "input"), expected)
        # The child is forked first, since the end of its copy of the mapping would write pages back.
        trigger_descriptor, sender_descriptor = os.pipe()
        operator = (
            None
            if get_option("CONTROL", 0)
            else cluster.start_child(lambda: os.read(trigger_descriptor, 1) and end_outage(cluster, is_pause))
        )
        descriptor = os.open(cluster.get_path(0, "output"), os.O_CREAT | os.O_RDWR)
        os.ftruncate(descriptor, FILE_SIZE)
        with open(cluster.get_path(0, "input"), "rb", buffering=0) as source, mmap.mmap(descriptor, FILE_SIZE) as mapping:
            mapping[:]  # With its pages present, the read below waits for the server only once.
            if operator:
                cluster.send_signal("server0", signal.SIGSTOP if is_pause else signal.SIGKILL)
                os.write(sender_descriptor, b"1")
                time.sleep(0.1 if is_pause else 0)
            read_count = source.readinto(mapping)
            mapping.flush()
        os.fsync(descriptor)
        os.close(descriptor)
        if operator:
            cluster.wait_for_result(operator)
        with open(cluster.get_path(1, "output"), "rb") as output:
            actual = output.read()
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
lost_count = sum(actual[offset : offset + PAGE_SIZE] != expected[offset : offset + PAGE_SIZE] for offset in range(0, FILE_SIZE, PAGE_SIZE))
print(
    f"{'BUG' if lost_count else 'OK'}: read returned {read_count}, and {lost_count} of {FILE_SIZE // PAGE_SIZE} pages of the output are lost"
)
sys.exit(int(lost_count > 0))
