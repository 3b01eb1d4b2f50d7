#!/usr/bin/python3
# reproduction: bug=mirror-3 set=long expected=pass
"""symlink (or mkdir, mknod) during a catch-up from a promoted primary changes the file ID of an unrelated, idle file on the standby.

The standby is then "in sync". After the next switch, open descriptors of that file give ESTALE and its st_ino differs,
and another client gets the flock that is held on it. SYNC_MOUNT=1 widens the race by remounting the primary's
file system with -o sync. REGULAR_FILES=1 creates and unlinks regular files, whose race is shorter.
CONTROL=1 rewrites existing files, so no name is added or removed.
"""
import contextlib
import fcntl
import os
import resource
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback

from harness import Cluster, create_and_unlink, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
FILE_COUNT, MAX_CATCH_UP_COUNT, THREAD_COUNT = 1500, get_option("CATCH_UPS", 20), 48


def run_threads(function, count):
    threads = [threading.Thread(target=function, args=(index,)) for index in range(count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def create_files(directory):
    os.mkdir(directory)
    run_threads(lambda first: [write_file(f"{directory}/f{index}", b"data %d" % index) for index in range(first, FILE_COUNT, 16)], 16)


def cycle_lock_symlinks(directory, stop_path):
    os.setgroups([])
    os.setgid(2001)
    os.setuid(2001)

    def cycle(index):
        os.makedirs(f"{directory}/job{index}", exist_ok=True)
        path = f"{directory}/job{index}/lock"
        while not os.path.exists(stop_path):
            if IS_CONTROL:
                write_file(path, b"owner")
            elif get_option("REGULAR_FILES", 0):
                create_and_unlink(path)
            else:
                os.symlink("owner", path)
                os.unlink(path)

    run_threads(cycle, THREAD_COUNT)


def run_checked(cluster, *arguments):
    result = cluster.run_admin(*arguments)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")


def run_scenario(cluster):
    # server1 also stores vol1, so its inode numbers differ from those of server0.
    create_files(cluster.get_path(0, "old", 1))
    create_files(cluster.get_path(0, "keep"))
    shutil.rmtree(cluster.get_path(0, "old", 1))
    os.mkdir(cluster.get_path(0, "locks"))
    os.chmod(cluster.get_path(0, "locks"), 0o777)
    descriptors = {index: os.open(cluster.get_path(0, f"keep/f{index}"), os.O_RDONLY) for index in range(FILE_COUNT)}
    inode_numbers = {index: os.fstat(descriptor).st_ino for index, descriptor in descriptors.items()}
    run_threads(lambda first: [fcntl.flock(descriptors[index], fcntl.LOCK_EX) for index in range(first, FILE_COUNT, 16)], 16)
    run_checked(cluster, "volume", "wait-sync")
    run_checked(cluster, "volume", "switch", "vol0", "server1")
    if get_option("SYNC_MOUNT", 0):  # symlinkat then waits for the journal after the name is visible, which widens the race
        subprocess.run(["mount", "-o", "remount,sync", cluster.directory + "/server1/disk"], check=True, timeout=30)
    # server0 returns with an empty replica.
    cluster.send_signal("server0", signal.SIGKILL)
    time.sleep(0.5)
    for name in ("export", "state"):
        shutil.rmtree(f"{cluster.directory}/server0/disk/{name}")
    stop_path = cluster.local_directory + "/stop"
    for catch_up_count in range(1, MAX_CATCH_UP_COUNT + 1):
        workers = [cluster.start_child(cycle_lock_symlinks, cluster.get_path(index, f"locks/host{index}"), stop_path) for index in (1, 2)]
        cluster.run_command("start", "server0")
        run_checked(cluster, "volume", "wait-sync", "vol0")
        write_file(stop_path)
        for worker in workers:
            cluster.wait_for_result(worker)
        os.unlink(stop_path)
        comparison = cluster.run_admin("volume", "compare", "vol0")
        print(f"catch-up {catch_up_count}: compare exited with {comparison.returncode}", flush=True)
        if comparison.returncode and "keep" in comparison.stdout + comparison.stderr or catch_up_count == MAX_CATCH_UP_COUNT:
            print((comparison.stdout + comparison.stderr)[:600])
            break
        cluster.send_signal("server0", signal.SIGKILL)
    run_checked(cluster, "volume", "switch", "vol0", "server0")
    read_errors, changed_count, second_lock_count = {}, 0, 0
    for index, descriptor in descriptors.items():
        try:
            os.pread(descriptor, 100, 0)
        except OSError as error:
            read_errors[f"f{index}"] = format_error(error)
        if os.stat(cluster.get_path(1, f"keep/f{index}")).st_ino != inode_numbers[index]:
            changed_count += 1
            with open(cluster.get_path(1, f"keep/f{index}")) as other, contextlib.suppress(BlockingIOError):
                fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
                second_lock_count += 1
    print(
        f"catch_ups={catch_up_count} changed_st_ino_count={changed_count} second_lock_count={second_lock_count} read_error_count={len(read_errors)} errors={sorted(set(read_errors.values()))}"
    )
    return int(bool(changed_count or read_errors))


resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
try:
    with Cluster(
        3, 3, ["--replicas", "2", "--identity", "client", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30
    ) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
