#!/usr/bin/python3
# reproduction: bug=journal-32 set=quick expected=pass
"""After a catch-up and a switch, a write inside fallocated space gives ENOSPC.

CONTROL=1 keeps the standby running during the fallocate, so no catch-up copies the file.
"""
import contextlib
import os
import signal
import subprocess
import sys
import traceback

from harness import Cluster, format_error, get_option

IS_CONTROL, CLIENT_COUNT = get_option("CONTROL", 0), 1
SIZE, BLOCK = 64 << 20, b"x" * (1 << 19)


def wait_for_sync(cluster, timeout):
    try:
        return cluster.run_admin("volume", "wait-sync", "vol0", timeout=timeout).returncode == 0
    except subprocess.TimeoutExpired:
        print("\n".join(line for line in cluster.run_admin("status").stdout.splitlines() if "vol0" in line))
        return False


def run_scenario(cluster):
    if not IS_CONTROL:
        cluster.send_signal("server1", signal.SIGKILL)
    descriptor = os.open(cluster.get_path(0, "database"), os.O_RDWR | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, SIZE)
    if not IS_CONTROL:
        cluster.run_command("start", "server1")
    if not wait_for_sync(cluster, 60):
        raise RuntimeError("vol0 is not in sync after 60 s")
    cluster.run_admin("volume", "switch", "vol0", "server1").check_returncode()
    filler, offset = os.open(cluster.get_path(0, "filler"), os.O_RDWR | os.O_CREAT), 0
    with contextlib.suppress(OSError):
        while True:
            os.posix_fallocate(filler, offset, 8 << 20)
            offset += 8 << 20
    written_count, error_name = 0, None
    try:
        while written_count < SIZE:
            written_count += os.pwrite(descriptor, BLOCK, written_count)
    except OSError as error:
        error_name = format_error(error)
    os.close(filler)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    print(f"preallocated={SIZE} written={written_count} error={error_name}")
    return int(written_count < SIZE)


try:
    with Cluster(CLIENT_COUNT, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
