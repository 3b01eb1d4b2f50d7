#!/usr/bin/python3
# reproduction: bug=writes-1 set=long expected=pass
"""After a large write with a short count and `nelfs upgrade`, the next identical write returns 0 and writes nothing.

The buffer is a 4 MiB mapping of a 2 MiB file, so the first write returns 2 MiB. That file is then extended. CONTROL=1 makes no upgrade.
"""
import ctypes
import mmap
import os
import subprocess
import time

from harness import Cluster, get_option, run_scenario_and_exit

BUFFER_SIZE, READABLE_SIZE = 4 << 20, 2 << 20
libc = ctypes.CDLL(None, use_errno=True)


def write_twice(path, state):
    """Set state[0] to 1 after the first write, and wait until it is 2."""
    source = os.memfd_create("source")
    os.ftruncate(source, BUFFER_SIZE)
    buffer = ctypes.c_char.from_buffer(mmap.mmap(source, BUFFER_SIZE))
    descriptor, counts = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), []
    for readable_size in READABLE_SIZE, BUFFER_SIZE:
        os.ftruncate(source, readable_size)
        counts.append(libc.syscall(1, descriptor, ctypes.byref(buffer), ctypes.c_long(BUFFER_SIZE), *[ctypes.c_long(0)] * 3))
        state[0] = max(state[0], 1)
        while state[0] == 1:
            time.sleep(0.01)
    return [*counts, os.fstat(descriptor).st_size]


def run_scenario():
    with Cluster(1, image_size=1 << 30) as cluster:
        # The cluster's own mount has a supervisor's socket, which is gone, so it refuses an upgrade.
        os.mkdir(mountpoint := cluster.local_directory + "/mount")
        config_path = cluster.local_directory + "/mount.toml"
        with open(cluster.directory + "/client0/config.toml") as original, open(config_path, "w") as config:
            config.write(f"mountpoint = '{mountpoint}'\n")
            config.writelines(line for line in original if not line.startswith(("mountpoint", "metrics_listen")))
        subprocess.Popen([cluster.binary, "mount", "--config", config_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            deadline = time.monotonic() + 20
            while not os.path.ismount(mountpoint + "/vol0") and time.monotonic() < deadline:
                time.sleep(0.1)
            state = mmap.mmap(-1, 1)
            writer = cluster.start_child(write_twice, mountpoint + "/vol0/log", state)
            while state[0] == 0 and time.monotonic() < deadline + 20:
                time.sleep(0.01)
            if not get_option("CONTROL", 0):
                subprocess.run([cluster.binary, "upgrade", mountpoint], timeout=60, check=True)
            state[0] = 2
            actual = cluster.wait_for_result(writer)
        finally:
            subprocess.run(["umount", "--recursive", "--lazy", mountpoint], timeout=30)
    expected = [READABLE_SIZE, BUFFER_SIZE, READABLE_SIZE + BUFFER_SIZE]
    return actual != expected, f"counts_and_size={actual} expected={expected}"


run_scenario_and_exit(run_scenario)
