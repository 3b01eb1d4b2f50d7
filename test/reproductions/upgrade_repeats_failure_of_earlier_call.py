#!/usr/bin/env python3
# reproduction: bug=handoffs-3 set=release expected=pass
"""handoffs-3, B3, U2: after `nelfs upgrade`, a call gets the ENOENT of its thread's previous call, for a file that exists.

Each poller calls access on a directory until another client has renamed it. After the upgrade it makes the same call, with
the same buffer, for a file below the new name. Another process works in each directory. CONTROL=1 makes no upgrade.
"""
import collections
import ctypes
import errno
import os
import subprocess
import time
import upgrade_from_release
from deployment import IS_CONTROL, wait_until, write_file

POLLER_COUNT, SYS_ACCESS = 20, 21
libc = ctypes.CDLL(None, use_errno=True)


def poll_directory(worker, volume_path, name):
    buffer = ctypes.create_string_buffer(f"{volume_path}/{name}".encode(), 4096)
    for has_moved in False, True:
        while (result := libc.syscall(SYS_ACCESS, buffer, *[ctypes.c_long(0)] * 5)) == 0 and not has_moved:
            worker.shared[0] = 1
        worker.state["result"], worker.shared[0] = errno.errorcode[ctypes.get_errno()] if result else "OK", 2
        buffer.value = f"{volume_path}/{name}.done/result".encode()
        while not worker.shared[8]:
            time.sleep(0.1)


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation, other = cluster.add_workstation(), cluster.add_workstation()
    root, other_root = workstation.mountpoint + "/plain", other.mountpoint + "/plain"
    for name in (f"job{index}" for index in range(POLLER_COUNT)):
        os.mkdir(f"{root}/{name}")
        write_file(f"{root}/{name}/result")
        subprocess.Popen(["sleep", "200"], cwd=f"{root}/{name}")
        poller = cluster.start_worker(poll_directory, workstation, "plain", name)
        wait_until(poller.get_count, "the poller has started")
        os.rename(f"{other_root}/{name}", f"{other_root}/{name}.done")
        wait_until(lambda: poller.get_count() == 2, "the poller has seen the rename")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.upgrade_mount(workstation)
    time.sleep(3)
    cluster.stop_workers()
    results = collections.Counter(poller.result["result"] for poller in cluster.workers)
    return list(results) != ["OK"], f"results of access for an existing file: {dict(results)}"


upgrade_from_release.run_reproduction(main)
