#!/usr/bin/python3
# reproduction: bug=limits-15 set=6.1 expected=pass
"""If a user's soft-quota grace period ends while the server is down after a power loss, the volume never starts again.

It needs CONFIG_QFMT_V2: use `scripts/with-kernel 6.1` if this kernel lacks it. CONTROL=1 sets a grace period of 7 days.
"""
import ctypes
import os
import signal
import struct
import subprocess
import sys
import time

from harness import Cluster, get_option, write_file

GRACE_SECONDS = 7 * 86400 if get_option("CONTROL", 0) else get_option("GRACE_SECONDS", 25)
USER_ID = 65534
QUOTACTL_FD, Q_SETINFO, Q_SETQUOTA, IIF_IGRACE, QIF_ILIMITS = 443, 0x800006, 0x800008, 2, 4


def set_inode_quota(directory):
    libc, descriptor = ctypes.CDLL(None, use_errno=True), os.open(directory, os.O_RDONLY)
    grace = struct.pack("QQII", 0, GRACE_SECONDS, 0, IIF_IGRACE)
    limits = struct.pack("8QI4x", 0, 0, 0, 1000, 1, 0, 0, 0, QIF_ILIMITS)  # soft limit 1, hard limit 1,000
    for command, argument in ((Q_SETINFO, grace), (Q_SETQUOTA, limits)):
        if libc.syscall(QUOTACTL_FD, descriptor, ctypes.c_uint(command << 8), USER_ID, argument):
            raise OSError(ctypes.get_errno(), "quotactl_fd")
    os.close(descriptor)


def create_files(directory, names):
    signal.alarm(60)
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    for name in names:
        write_file(directory + name, b"data")
    return True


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
        for names in (["a", "b"], ["c"]):
            if not cluster.wait_for_result(cluster.start_child(create_files, cluster.get_path(0), names)):
                raise RuntimeError("a create within the grace period failed")
            if names != ["c"]:
                time.sleep(8)  # the tree is synced, with the start of the grace period
        cluster.send_signal("server0", signal.SIGKILL)
        cluster.run_command("power-loss", "server0")
        time.sleep(min(GRACE_SECONDS, 25) - 5)
        failed_start_count = 0
        while failed_start_count < 2 and cluster.run_command("start", "server0", check=False).returncode:
            failed_start_count += 1
        print(
            *[
                line[30:400]
                for line in cluster.read_log("server0").splitlines()
                if "quota" in line and "ERROR" in line or "recovered" in line
            ][-2:],
            sep="\n",
        )
    print(f"failed_start_count={failed_start_count}")
    return int(failed_start_count > 0)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
