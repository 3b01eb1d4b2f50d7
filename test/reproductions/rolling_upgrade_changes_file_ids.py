#!/usr/bin/env python3
# reproduction: bug=upgrade-6 set=release expected=pass
"""The documented rolling upgrade of a volume whose disk was once replaced, while programs create and remove lock symlinks.
The first upgraded server catches up from a primary of the release, and the second restart promotes that copy. Idle files
then have other IDs, and the second server's catch-up never ends.

CONTROL=1 uses the new binary throughout. RESTART_COUNT (default 1) is the most restarts of store1, each with a catch-up.
"""
import concurrent.futures
import fcntl
import os
import resource
import shutil
import subprocess
import upgrade_from_release
from deployment import log, try_call, write_file

FILE_COUNT, THREAD_COUNT = 1500, 48


def run_parallel(function, arguments, thread_count=16):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, arguments))


def create_files(directory):
    os.mkdir(directory)
    run_parallel(lambda index: write_file(f"{directory}/f{index}", b"data"), range(FILE_COUNT))


def cycle_symlinks(worker, volume_path):
    def cycle(index):
        os.makedirs(directory := f"{volume_path}/{worker.name}/job{index}")
        for _ in worker.iterate(0):
            os.symlink("owner", directory + "/lock")
            os.unlink(directory + "/lock")

    run_parallel(cycle, range(THREAD_COUNT), THREAD_COUNT)


def main(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
    cluster.create_volumes({"mirrored": [0, 1], "plain": [1]})
    (store1, store2, _), holder, other = cluster.servers, cluster.add_workstation(), cluster.add_workstation()
    # store2 also stores another volume, so its inode numbers differ from those of store1.
    create_files(holder.mountpoint + "/plain/old")
    create_files(holder.mountpoint + "/mirrored/keep")
    shutil.rmtree(holder.mountpoint + "/plain/old")
    store1.stop()  # Its replica is replaced by an empty one while the volume is idle.
    for name in ("mirrored", "mirrored.nelfs"):
        shutil.rmtree(f"{store1.disk}/{name}")
    store1.start()
    cluster.wait_for_sync()
    cluster.compare_replicas()
    for _ in range(2):
        cluster.start_worker(cycle_symlinks, other, "mirrored")
    paths = [f"/mirrored/keep/f{index}" for index in range(FILE_COUNT)]
    descriptors = [os.open(holder.mountpoint + path, os.O_RDONLY) for path in paths]
    inode_numbers = [os.fstat(descriptor).st_ino for descriptor in descriptors]
    run_parallel(lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX), descriptors)
    cluster.binary = cluster.new_binary
    for _ in range(int(os.environ.get("RESTART_COUNT", 1))):
        store1.stop()
        store1.start()
        cluster.wait_for_sync()
        comparison = cluster.run_admin("volume", "compare", "mirrored", check=False)
        log(f"volume compare exited with {comparison.returncode}: {comparison.stdout[:150]!r}")
        if comparison.returncode:
            break
    store2.stop()
    store2.start()
    cluster.stop_workers()
    try:
        is_in_sync = cluster.run_admin("volume", "wait-sync", "mirrored", timeout=30).returncode == 0
    except subprocess.TimeoutExpired as error:
        is_in_sync = False
        log("wait-sync after 30 s:", error.output.decode().splitlines()[-1])
    read_errors = [result for descriptor in descriptors if (result := try_call(os.pread, descriptor, 9, 0)) != b"data"]
    changed_paths = [
        path for path, number in zip(paths, inode_numbers) if try_call(lambda: os.stat(other.mountpoint + path).st_ino) != number
    ]

    def lock_file(path):
        return fcntl.flock(os.open(other.mountpoint + path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)

    second_lock_count = sum(try_call(lock_file, path) is None for path in changed_paths)
    return bool(read_errors or changed_paths or not is_in_sync), (
        f"is_in_sync={is_in_sync} changed_st_ino_count={len(changed_paths)} second_lock_count={second_lock_count} read_error_count={len(read_errors)} errors={sorted(set(read_errors))}"
    )


upgrade_from_release.run_reproduction(main)
