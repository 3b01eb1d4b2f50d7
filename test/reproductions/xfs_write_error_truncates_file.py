#!/usr/bin/python3
# reproduction: bug=storage-5 set=quick expected=pass
"""XFS: after a failed writeback, a restart and a power loss, fsynced appends of zero bytes are missing.

The server's loop device fails writes while its own image file is immutable.
FILE_SYSTEM selects xfs or ext4. CONTROL=1 leaves the device healthy and kills the server instead.
"""
import ctypes
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

is_control = get_option("CONTROL", 0)
file_system = get_option("FILE_SYSTEM", "xfs")
SYNC_FILE_RANGE_WRITE = 2


def start_writeback(path):
    """Start writeback of path, as the kernel's flusher does. This does not consume the error."""
    descriptor = os.open(path, os.O_RDONLY | os.O_NOATIME)
    ctypes.CDLL(None).sync_file_range(descriptor, ctypes.c_long(0), ctypes.c_long(0), SYNC_FILE_RANGE_WRITE)
    os.close(descriptor)


def run_case(cluster):
    signal.alarm(150)
    disk = cluster.directory + "/server0/disk"
    path = cluster.get_path(0, "archive.tar")
    write_file(path, os.urandom(10000))
    time.sleep(6.5)  # the tree sync
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, bytes(20000))
    os.fsync(descriptor)
    os.close(descriptor)
    time.sleep(2.5)  # the mark expires, so the log is idle while the device fails
    if is_control:
        start_writeback(disk + "/export/archive.tar")
        cluster.send_signal("server0", signal.SIGKILL)
    else:
        subprocess.run(["chattr", "+i", disk + ".img"], check=True)
        try:
            start_writeback(disk + "/export/archive.tar")
            time.sleep(0.5)
        finally:
            subprocess.run(["chattr", "-i", disk + ".img"], check=True)
    deadline = time.monotonic() + 20
    while cluster.read_status("server0", "VmRSS"):  # the next tree sync stops the volume
        assert time.monotonic() < deadline, "the server did not stop after the write error"
        time.sleep(0.1)
    # The kernel may report the same write error to the first recovery. systemd would restart the server too.
    assert any(cluster.run_command("start", "server0", check=False).returncode == 0 for _ in range(3)), "the server did not start"
    size_after_restart = os.stat(path).st_size
    cluster.run_command("power-loss", "server0")
    cluster.run_command("start", "server0")
    return size_after_restart, os.stat(path).st_size


def main():
    with Cluster(options=("--file-system", file_system), image_size=512 << 20) as cluster:
        size_after_restart, final_size = cluster.wait_for_result(cluster.start_child(run_case, cluster))
    print(f"{file_system}: fsynced size 30000; after the restart {size_after_restart}; after the power loss {final_size}")
    return int(final_size != 30000)


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
