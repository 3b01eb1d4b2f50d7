#!/usr/bin/python3
# reproduction: bug=mount-12 set=quick expected=pass
"""read(2) misses another mount's mapped store after a server restart or a short pause, so an update under flock is lost.

Mount 0 increments a counter through a MAP_SHARED mapping, under flock, and unlocks. Mount 1 then increments it
with pread and pwrite, under flock. In between, the server is killed and restarted (FAULT=restart), or mount 0 is
paused for 6 s (FAULT=pause). CONTROL=1 omits the fault.
"""
import fcntl
import mmap
import multiprocessing
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

FAULT = "none" if get_option("CONTROL", 0) else get_option("FAULT", "restart")
ROUND_COUNT = get_option("ROUNDS", 2 if FAULT == "pause" else 10)


def increment_through_mapping(path, pipe):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 1) as mapping:
        while pipe.recv():
            fcntl.flock(file, fcntl.LOCK_EX)
            mapping[0] += 1
            fcntl.flock(file, fcntl.LOCK_UN)
            pipe.send(True)


def increment_through_calls(path, pipe):
    with open(path, "r+b") as file:
        while pipe.recv():
            fcntl.flock(file, fcntl.LOCK_EX)
            pipe.send(True)
            pipe.recv()
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 0)[0] + 1]), 0)
            fcntl.flock(file, fcntl.LOCK_UN)
            pipe.send(True)


def wait_for_reply(pipe):
    assert pipe.poll(60), "a child did not reply within 60 s"
    pipe.recv()


def run_rounds(cluster):
    write_file(cluster.get_path(0, "counter"), b"\0")
    (mapper, mapper_end), (caller, caller_end) = multiprocessing.Pipe(), multiprocessing.Pipe()
    children = [
        cluster.start_child(increment_through_mapping, cluster.get_path(0, "counter"), mapper_end),
        cluster.start_child(increment_through_calls, cluster.get_path(1, "counter"), caller_end),
    ]
    for _ in range(ROUND_COUNT):
        for pipe in (mapper, caller):
            pipe.send(True)
            wait_for_reply(pipe)
        if FAULT != "none":
            cluster.send_signal(*(("server0", signal.SIGKILL) if FAULT == "restart" else ("client0", signal.SIGSTOP)))
        time.sleep(0.1)
        caller.send(True)
        if FAULT == "restart":
            cluster.run_command("start", "server0")
        elif FAULT == "pause":
            time.sleep(6)
            cluster.send_signal("client0", signal.SIGCONT)
        wait_for_reply(caller)
    for pipe, child in zip((mapper, caller), children):
        pipe.send(False)
        cluster.wait_for_result(child)
    with open(cluster.get_path(1, "counter"), "rb") as file:
        return file.read()[0]


try:
    with Cluster(2) as cluster:
        actual = run_rounds(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"fault={FAULT} counter={actual}, expected {2 * ROUND_COUNT}; no call failed")
sys.exit(int(actual != 2 * ROUND_COUNT))
