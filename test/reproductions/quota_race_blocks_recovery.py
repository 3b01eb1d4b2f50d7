#!/usr/bin/python3
# reproduction: bug=limits-15 set=6.1 expected=pass
"""A power loss while a user at a hard inode quota runs mkdir and rmdir in parallel leaves a log that redo cannot apply.

It needs CONFIG_QFMT_V2: use `scripts/with-kernel 6.1` if this kernel lacks it. CONTROL=1 sets a limit that is never reached.
"""
import contextlib
import ctypes
import os
import signal
import struct
import subprocess
import sys
import time

from harness import Cluster, get_option

HARD_LIMIT = 1000 if get_option("CONTROL", 0) else get_option("HARD_LIMIT", 6)
PROCESS_COUNT, ROUND_COUNT, USER_ID = get_option("PROCESS_COUNT", 12), get_option("ROUND_COUNT", 4), 65534
QUOTACTL_FD, Q_SETQUOTA, QIF_ILIMITS = 443, 0x800008, 4


def set_inode_quota(directory):
    libc, descriptor = ctypes.CDLL(None, use_errno=True), os.open(directory, os.O_RDONLY)
    if libc.syscall(
        QUOTACTL_FD, descriptor, ctypes.c_uint(Q_SETQUOTA << 8), USER_ID, struct.pack("8QI4x", 0, 0, 0, HARD_LIMIT, 0, 0, 0, 0, QIF_ILIMITS)
    ):
        raise OSError(ctypes.get_errno(), "quotactl_fd")
    os.close(descriptor)


def create_and_remove_directory(path):
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while True:
        for function in (os.mkdir, os.rmdir):
            with contextlib.suppress(OSError):
                function(path)


def run_test():
    cluster = Cluster(client_count=1, image_size=512 << 20)
    os.mkdir(cluster.directory + "/server0")
    image_path = cluster.directory + "/server0/disk.img"
    subprocess.run(
        ["mkfs.ext4", "-q", "-b", "4096", "-I", "256", "-O", "quota", "-E", "quotatype=usrquota", image_path, "512M"],
        check=True,
        capture_output=True,
    )
    subprocess.run(["tune2fs", "-E", "mount_opts=usrquota", image_path], check=True, capture_output=True)
    with cluster:
        set_inode_quota(cluster.directory + "/server0/disk")
        for index in range(PROCESS_COUNT):
            os.mkdir(cluster.get_path(0, str(index)))
            os.chmod(cluster.get_path(0, str(index)), 0o777)
        time.sleep(7)
        for index in range(PROCESS_COUNT):
            cluster.start_child(create_and_remove_directory, cluster.get_path(0, f"{index}/work"))
        failed_start_count = 0
        for round_number in range(1, ROUND_COUNT + 1):
            time.sleep(3.5)
            cluster.send_signal("server0", signal.SIGKILL)
            cluster.run_command("power-loss", "server0")
            while failed_start_count < 2 and cluster.run_command("start", "server0", check=False).returncode:
                failed_start_count += 1
            if failed_start_count:
                break
        print(
            *[
                line[30:400]
                for line in cluster.read_log("server0").splitlines()
                if "quota" in line and "ERROR" in line or "recovered" in line
            ][-4:],
            sep="\n",
        )
    print(f"power_loss_count={round_number} failed_start_count={failed_start_count}")
    return int(failed_start_count > 0)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
