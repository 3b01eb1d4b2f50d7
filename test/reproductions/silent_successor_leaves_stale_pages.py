#!/usr/bin/env python3
# reproduction: bug=handoffs-5 set=release expected=the mapping had 'a'
"""handoffs-5, V5, V7, U4: while `nelfs upgrade` waits for a silent new process, a mapping returns data that another client has replaced.

One process faults on the first half of a file, and another has its last page mapped. The new process gets SIGSTOP once the
old one has suspended its calls. CONTROL=1 leaves the faulting process out.
"""
import mmap
import os
import signal
import time
import upgrade_from_release
from deployment import IS_CONTROL, SetupError, read_file, wait_until, write_file

FILE_SIZE, BLOCK_SECONDS, OPEN_FILE_COUNT, HOLDER_COUNT = 64 << 20, 0.04, 900, 10


def map_file(volume_path):
    descriptor = os.open(volume_path + "/file", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, FILE_SIZE, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    return descriptor, mapping


def fault_repeatedly(worker, volume_path):
    descriptor, mapping = map_file(volume_path)
    for index in worker.iterate(0):
        if (offset := index * mmap.PAGESIZE % (FILE_SIZE // 2)) == 0:
            mapping.madvise(mmap.MADV_DONTNEED, 0, FILE_SIZE // 2)
            os.posix_fadvise(descriptor, 0, FILE_SIZE // 2, os.POSIX_FADV_DONTNEED)
        mapping[offset]


def read_last_byte(worker, volume_path):
    _, mapping = map_file(volume_path)
    for _ in worker.iterate(0.01):
        if worker.get_count() == 0:
            mapping[-1]
    worker.state["value"] = chr(mapping[-1])


def hold_descriptors(worker, volume_path):
    """Make the handoff long enough for the signal to arrive in it."""
    for _ in range(OPEN_FILE_COUNT):
        os.open(volume_path + "/entries", os.O_RDONLY)
    for _ in worker.iterate(0.1):
        pass


def list_children(pid):
    return {int(child) for thread in os.listdir(f"/proc/{pid}/task") for child in read_file(f"/proc/{pid}/task/{thread}/children").split()}


def stat_repeatedly(worker, volume_path):
    for _ in worker.iterate(0):
        os.stat(volume_path)
        time.sleep(0.001)


def is_blocked(worker):
    count = worker.get_count()
    time.sleep(BLOCK_SECONDS)
    return worker.get_count() == count


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation, other = cluster.add_workstation(), cluster.add_workstation()
    write_file(other_path := other.mountpoint + "/plain/file", b"a" * FILE_SIZE)
    for function in [hold_descriptors] * HOLDER_COUNT + [fault_repeatedly] * (not IS_CONTROL) + [read_last_byte]:
        reader = cluster.start_worker(function, workstation, "plain")
        wait_until(reader.get_count, f"{reader.name} has started")
    prober = cluster.start_worker(stat_repeatedly, workstation, "plain")
    time.sleep(1)
    pid = workstation.process.pid
    earlier_children, upgrade = list_children(pid), workstation.start_nelfs("upgrade", workstation.mountpoint)
    successor = wait_until(lambda: list_children(pid) - earlier_children, "the new process has started", interval=0.001).pop()
    wait_until(lambda: is_blocked(prober), "the mount is suspended", interval=0)
    os.kill(successor, signal.SIGSTOP)
    descriptor = os.open(other_path, os.O_WRONLY)
    os.pwrite(descriptor, b"b", FILE_SIZE - 1)
    os.close(descriptor)
    reader.shared[8], is_suspended = 1, is_blocked(prober)
    if "did not answer" not in (output := upgrade.communicate(timeout=60)[0]) or not is_suspended:
        raise SetupError(f"the signal missed the handoff (is_suspended={is_suspended}): {output}")
    cluster.stop_workers()
    return reader.result["value"] != "b", f"after the other client had written and closed 'b', the mapping had {reader.result['value']!r}"


upgrade_from_release.run_reproduction(main)
