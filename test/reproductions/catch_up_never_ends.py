#!/usr/bin/python3
# reproduction: bug=limits-6 set=long expected=pass
"""One ordinary user's legal file makes every catch-up of a standby fail, so the volume stays on one copy.

CASE=links     (ext4) one of a file's 65,000 hard links (ext4's limit) is renamed while the standby is down
CASE=xattr_list (XFS) one file has extended attributes whose names take more than 64 KiB
CASE=xattr_full (ext4) files whose extended attributes fill the inode and the attribute block
CONTROL=1 stays below the limit.
"""
import errno
import os
import signal
import subprocess
import sys
import time

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
CASE = get_option("CASE", "xattr_list")
LINK_COUNT = 64990 if IS_CONTROL else 65000


def create_links(cluster):
    """Make the links in the stopped primary's export, which is faster, and give the standby an empty disk."""
    cluster.run_command("down")
    disk_directory = cluster.directory + "/server0/disk"
    os.makedirs(disk_directory, exist_ok=True)
    subprocess.run(["mount", "-o", "loop", disk_directory + ".img", disk_directory], check=True)
    try:
        os.mkdir(disk_directory + "/export/links")
        os.chown(disk_directory + "/export/links", 65534, 65534)
        write_file(disk_directory + "/export/links/a0", b"data")
        for index in range(1, LINK_COUNT):
            os.link(disk_directory + "/export/links/a0", f"{disk_directory}/export/links/a{index}")
    finally:
        subprocess.run(["umount", disk_directory], check=True)
    os.unlink(cluster.directory + "/server1/disk.img")
    cluster.run_command("up")
    if (
        cluster.run_admin("volume", "wait-sync", "vol0").returncode
        or "server0: primary; server1: standby" not in cluster.run_admin("status").stdout
    ):
        raise RuntimeError("the first catch-up failed")


def rename_link(directory):
    os.rename(directory + "/links/a1", directory + "/links/b1")


def set_many_xattrs(directory):
    write_file(directory + "/file")
    for index in range(250 if IS_CONTROL else 260):
        os.setxattr(directory + "/file", "user." + f"{index}".ljust(250, "x"), b"1")


def fill_xattrs(directory):
    for file_index in range(4):
        path = f"{directory}/file{file_index}"
        write_file(path)
        os.setxattr(path, "user.a", b"a" * 68)  # fills the free space of a 256-byte inode
        try:
            for index in range(30 if IS_CONTROL else 1000):
                os.setxattr(path, f"user.{index:03}", b"b" * 28)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def run_as_nobody(cluster, function):
    def run_function():
        os.setgroups([])
        os.setgid(65534)
        os.setuid(65534)
        signal.alarm(300)
        function(cluster.get_path(0))
        return True

    if not cluster.wait_for_result(cluster.start_child(run_function)):
        raise RuntimeError(f"{function.__name__} failed")


def run_test():
    file_system = "xfs" if CASE == "xattr_list" else "ext4"
    with Cluster(client_count=1, server_count=3, options=["--replicas", "2", "--file-system", file_system], image_size=2 << 30) as cluster:
        if CASE == "links":
            create_links(cluster)
            time.sleep(6)
        cluster.send_signal("server1", signal.SIGKILL)  # the standby of vol0
        run_as_nobody(cluster, {"links": rename_link, "xattr_list": set_many_xattrs, "xattr_full": fill_xattrs}[CASE])
        cluster.run_command("start", "server1", "--no-wait")
        try:
            is_in_sync = cluster.run_admin("volume", "wait-sync", "vol0", timeout=get_option("SYNC_TIMEOUT", 60)).returncode == 0
        except subprocess.TimeoutExpired:
            is_in_sync = False
        print(
            *[line[:300] for line in cluster.read_log("server1").splitlines() if "not following" in line and "vol0" in line][-3:], sep="\n"
        )
        print(*[line[:300] for line in cluster.run_admin("status").stdout.splitlines() if "vol0" in line], sep="\n")
        cluster.send_signal("server0", signal.SIGKILL)
        listing = subprocess.run(["timeout", "-s", "KILL", "40", "stat", "-c", "%i", cluster.get_path(0)], capture_output=True, text=True)
        print("stat after the loss of the primary:", listing.returncode, listing.stderr.strip()[-30:])
    print(f"case={CASE} is_in_sync={int(is_in_sync)} stat_status={listing.returncode}")
    return int(not is_in_sync)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
