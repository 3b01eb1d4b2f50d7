#!/usr/bin/python3
# reproduction: bug=client-1 set=long expected=pass
"""A core dump on a mount has wrong contents if the thread was in a large write to any other descriptor.

The process is blocked in write(pipe, 8 MiB of zeros) when it gets SIGABRT. The mount takes the kernel's
writes of the dump for fragments of that system call. CONTROL=1 makes the process sleep instead of writing.
kernel.core_pattern must be a relative path.
"""
import glob
import mmap
import os
import resource
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL = get_option("CONTROL", 0) == 1
BUFFER_SIZE, PAGE_SIZE = 8 << 20, 4096


def dump_core(directory):
    """Return the number of marked pages in the core dump of a child that runs in directory."""
    os.mkdir(directory)
    marker = os.urandom(16)
    ready_reader, ready_writer = os.pipe()
    pid = os.fork()
    if pid == 0:
        os.chdir(directory)
        resource.setrlimit(resource.RLIMIT_CORE, (resource.RLIM_INFINITY,) * 2)
        memory = mmap.mmap(-1, 2 * BUFFER_SIZE, mmap.MAP_PRIVATE)
        for offset in range(0, BUFFER_SIZE, PAGE_SIZE):
            memory[offset] = 0
            memory[BUFFER_SIZE + offset : BUFFER_SIZE + offset + PAGE_SIZE] = marker.ljust(PAGE_SIZE, b"x")
        _, pipe_writer = os.pipe()
        os.write(ready_writer, b"r")
        if IS_CONTROL:
            time.sleep(60)
        else:
            os.write(pipe_writer, memoryview(memory)[:BUFFER_SIZE])
        os._exit(0)
    os.read(ready_reader, 1)
    time.sleep(0.3)
    os.kill(pid, signal.SIGABRT)
    if not os.WCOREDUMP(os.waitpid(pid, 0)[1]):
        raise RuntimeError(f"no core dump in {directory}")
    with open(glob.glob(directory + "/*")[0], "rb") as dump:
        return dump.read().count(marker.ljust(PAGE_SIZE, b"x"))


def main():
    with Cluster(1) as cluster:
        local_count, mount_count = dump_core(cluster.local_directory + "/dump"), dump_core(cluster.get_path(0, "dump"))
    return mount_count < BUFFER_SIZE // PAGE_SIZE <= local_count, f"marked_pages_in_core: local={local_count} mount={mount_count}"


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
