#!/usr/bin/python3
# reproduction: bug=mirror-8 set=long expected=pass
"""Removing a directory while a catch-up lists it aborts the whole catch-up with "invalid argument" (ext4).

Jobs make and remove scratch directories while the standby copies 20 s of data. Each abort restarts the scan
after a delay that doubles up to 60 s. The race is short, so the primary's file system is remounted with -o sync;
SYNC_MOUNT=0 leaves that out. CONTROL=1 makes and removes regular files instead.
"""
import os
import signal
import subprocess
import sys
import threading
import time
import traceback

from harness import Cluster, create_and_unlink, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
TIMEOUT, THREAD_COUNT = get_option("TIMEOUT", 75), get_option("THREADS", 48)
DATA_MIB, RATE_MIB = get_option("DATA_MIB", 20), 1


def run_jobs(directory, stop_path):
    def run_job(index):
        while not os.path.exists(stop_path):
            scratch = f"{directory}/job{index}/scratch"
            os.makedirs(scratch, exist_ok=True)
            if IS_CONTROL:
                create_and_unlink(scratch + "/object.o")
            else:
                os.rmdir(scratch)

    threads = [threading.Thread(target=run_job, args=(index,)) for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def run_scenario(cluster):
    cluster.send_signal("server1", signal.SIGKILL)
    for index in range(DATA_MIB):
        write_file(cluster.get_path(0, f"texture{index}"), os.urandom(1 << 20))
    config_path = cluster.directory + "/server1/config.toml"
    settings = f"catch_up_bytes_per_second = {RATE_MIB << 20}\n" + open(config_path).read()
    write_file(config_path, settings.encode())
    if get_option("SYNC_MOUNT", 1):  # rmdir then waits for the journal while its inode can still be opened
        subprocess.run(["mount", "-o", "remount,sync", cluster.directory + "/server0/disk"], check=True, timeout=30)
    stop_path = cluster.local_directory + "/stop"
    workers = [cluster.start_child(run_jobs, cluster.get_path(index, f"host{index}"), stop_path) for index in range(2)]
    time.sleep(1)
    log_offset, start = len(cluster.read_log("server1")), time.monotonic()
    cluster.run_command("start", "--no-wait", "server1")
    try:
        is_in_sync = cluster.run_admin("volume", "wait-sync", "vol0", timeout=TIMEOUT).returncode == 0
    except subprocess.TimeoutExpired:
        is_in_sync = False
    duration = time.monotonic() - start
    write_file(stop_path)
    for worker in workers:
        cluster.wait_for_result(worker)
    lines = [line for line in cluster.read_log("server1")[log_offset:].splitlines() if "volume=vol0" in line]
    print("\n".join(line for line in lines if "not following" in line))
    attempt_count = sum("the standby is catching up" in line for line in lines)
    has_einval = any("invalid argument" in line for line in lines)
    print(f"in_sync={is_in_sync} seconds={duration:.0f} catch_up_attempts={attempt_count} einval={has_einval}")
    return int(has_einval)


try:
    with Cluster(2, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=2 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
