#!/usr/bin/python3
# reproduction: bug=mirror-9 set=long expected=pass
"""A standby that is killed during a catch-up's checkpoint later counts as in sync, with files that cannot be opened.

The kill comes between the commit of the alias index and the write of the checkpoint. Files were replaced since the
previous checkpoint. After a switch, the new files give ESTALE by name. CONTROL=1 kills 2 s after that commit.
"""
import os
import signal
import struct
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
DIRECTORY_COUNT, FILES_PER_DIRECTORY, OLD_COUNT, NEW_COUNT = 1600, 25, 100, 300
BYTES_PER_SECOND = 1_200_000  # about 1,100 empty files a second


def wait_for_commit(index_path, transaction_id):
    """Return once a meta page of the bbolt database at index_path has transaction_id."""
    deadline = time.monotonic() + 60
    while not os.path.exists(index_path):
        if time.monotonic() > deadline:
            raise RuntimeError(f"{index_path} does not exist after 60 s")
        time.sleep(0.01)
    with open(index_path, "rb") as index:
        while struct.unpack("Q", os.pread(index.fileno(), 8, transaction_id % 2 * 4096 + 64).ljust(8, b"\0"))[0] < transaction_id:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{index_path} has no transaction {transaction_id} after 60 s")
            time.sleep(0.0001)


def run_scenario(cluster):
    for node in ("server1", "server0"):
        cluster.send_signal(node, signal.SIGTERM)
        time.sleep(2.5)
    for directory_index in range(DIRECTORY_COUNT):  # an existing tree, added while no server runs
        directory = f"{cluster.directory}/server0/disk/export/d{directory_index}"
        os.mkdir(directory)
        for index in range(FILES_PER_DIRECTORY):
            os.mknod(f"{directory}/f{index}")
    config_path = cluster.directory + "/server1/config.toml"
    settings = open(config_path, "rb").read()
    write_file(config_path, b"catch_up_bytes_per_second = %d\n" % BYTES_PER_SECOND + settings)
    for node in ("server0", "server1"):
        cluster.run_command("start", "--no-wait", node)
    os.stat(cluster.get_path(0))
    time.sleep(2)
    for index in range(OLD_COUNT):
        write_file(cluster.get_path(0, f"old{index}"), b"old")
    index_path, standby_pid = cluster.directory + "/server1/disk/standby/state/alias-index", cluster.get_pid("server1")
    wait_for_commit(index_path, 2)
    for index in range(OLD_COUNT):
        os.unlink(cluster.get_path(0, f"old{index}"))
    time.sleep(1.5)
    for index in range(NEW_COUNT):
        write_file(cluster.get_path(0, f"new{index}"), b"new")
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))  # the window is a few milliseconds
    wait_for_commit(index_path, 3)
    time.sleep(2 if IS_CONTROL else 0)
    os.kill(standby_pid, signal.SIGKILL)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    time.sleep(1)
    state_directory = os.path.dirname(index_path)
    checkpoint_time = max(entry.stat().st_mtime for entry in os.scandir(state_directory) if entry.name.startswith("checkpoint"))
    print(f"the last checkpoint was written {checkpoint_time - os.stat(index_path).st_mtime:+.3f} s after the index")
    write_file(config_path, settings)
    cluster.run_command("start", "--no-wait", "server1")
    cluster.run_admin("volume", "wait-sync", "vol0").check_returncode()
    print(cluster.run_admin("volume", "compare", "vol0").stdout[:300])
    cluster.run_admin("volume", "switch", "vol0", "server1").check_returncode()
    errors = []
    for index in range(NEW_COUNT):
        try:
            if open(cluster.get_path(1, f"new{index}"), "rb").read() != b"new":
                errors.append("wrong data")
        except OSError as error:
            errors.append(format_error(error))
    print(f"unreadable_count={len(errors)} of {NEW_COUNT} errors={sorted(set(errors))}")
    return int(bool(errors))


try:
    with Cluster(2, 3, ["--replicas", "2"], image_size=2 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
