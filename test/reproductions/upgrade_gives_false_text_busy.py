#!/usr/bin/env python3
# reproduction: bug=handoffs-6 set=release expected=pass
"""handoffs-6, L10, B3, U2: while a mount is upgraded, another client's execve gives ETXTBSY for a file that has been closed.

Each worker opens a program for writing on one mount, closes it, and then runs it on the other. The first mount also has
stores in a mapping. FAULT=reset resets the connections instead, with `ss --kill`. CONTROL=1 does neither.
"""
import collections
import mmap
import os
import subprocess
import time
import upgrade_from_release
from deployment import IS_CONTROL, read_file, run_command, try_call, write_file

WORKER_COUNT, ROUND_COUNT, MAPPING_SIZE = 6, 20, int(os.environ.get("MAPPING_SIZE", 4 << 20))


def close_and_execute(worker, volume_path, other):
    path, other_path = f"{volume_path}/{worker.name}", f"{other.mountpoint}/{worker.volume}/{worker.name}"
    write_file(path, read_file("/bin/true"))
    os.chmod(path, 0o755)
    worker.state["results"] = []
    for _ in worker.iterate(0):
        if isinstance(descriptor := try_call(os.open, path, os.O_WRONLY), str):
            worker.state["results"].append(f"open: {descriptor}")
            continue
        os.close(descriptor)
        worker.state["results"].append(f"execve: {try_call(subprocess.call, [other_path]) or 'OK'}")


def store_repeatedly(worker, volume_path):
    descriptor = os.open(volume_path + "/mapped", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MAPPING_SIZE)
    mapping = mmap.mmap(descriptor, MAPPING_SIZE)
    for _ in worker.iterate(0.05):
        mapping[:] = bytes(MAPPING_SIZE)


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation, other = cluster.add_workstation(), cluster.add_workstation()
    workers = [cluster.start_worker(close_and_execute, workstation, "plain", other) for _ in range(WORKER_COUNT)]
    if MAPPING_SIZE:
        cluster.start_worker(store_repeatedly, workstation, "plain")
    for _ in range(ROUND_COUNT):
        time.sleep(0.5)
        if not IS_CONTROL and os.environ.get("FAULT") == "reset":
            run_command("ss", "--kill", "--tcp", "dport", "=", ":7440")  # The scenario has a private network namespace.
        elif not IS_CONTROL:
            cluster.upgrade_mount(workstation)
    cluster.stop_workers()
    results = collections.Counter(result for worker in workers for result in worker.result["results"])
    return list(results) != ["execve: OK"], str(dict(results))


upgrade_from_release.run_reproduction(main)
