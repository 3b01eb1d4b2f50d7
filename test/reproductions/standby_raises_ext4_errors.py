#!/usr/bin/python3
# reproduction: bug=limits-5 set=long expected=pass
"""A catch-up opens the primary's inode numbers on the standby's disk, which makes a newly formatted ext4 report corruption.

The standby's disk is formatted again in place, without discard and with mkfs's default lazy_itable_init, as on a hard disk.
ERRORS=remount-ro (default) or continue is its error behavior. CONTROL=1 formats it with lazy_itable_init=0.
"""
import os
import signal
import subprocess
import sys

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)


def create_files(directory):
    signal.alarm(120)
    for directory_index in range(8):
        os.mkdir(f"{directory}/{directory_index}")
        for index in range(60):
            write_file(f"{directory}/{directory_index}/{index}", b"data")
    return True


def read_error_state(disk_directory):
    device = os.stat(disk_directory).st_dev
    name = os.path.basename(os.path.realpath(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}"))
    with open(f"/sys/fs/ext4/{name}/errors_count") as count, open(f"/sys/fs/ext4/{name}/first_error_func") as function:
        return int(count.read()), function.read().strip()


def run_test():
    with Cluster(client_count=1, server_count=3, options=["--replicas", "2"], image_size=1 << 30) as cluster:
        if not cluster.wait_for_result(cluster.start_child(create_files, cluster.get_path(0))):
            raise RuntimeError("create_files failed")
        cluster.run_command("down")
        image_path = cluster.directory + "/server1/disk.img"
        subprocess.run(
            [
                "mkfs.ext4",
                "-q",
                "-F",
                "-b",
                "4096",
                "-I",
                "256",
                "-i",
                "16384",
                "-m",
                "0",
                "-O",
                "^resize_inode",
                "-e",
                get_option("ERRORS", "remount-ro"),
                "-E",
                f"nodiscard,lazy_itable_init={int(not IS_CONTROL)}",
                image_path,
            ],
            check=True,
        )
        subprocess.run(["e2fsck", "-f", "-n", image_path], check=True, capture_output=True)
        cluster.run_command("start", "server0", "--no-wait", check=False)
        cluster.run_command("start", "server2", "--no-wait", check=False)
        cluster.run_command("start", "server1", "--no-wait", check=False)
        try:
            is_in_sync = cluster.run_admin("volume", "wait-sync", "vol0", timeout=40).returncode == 0
        except subprocess.TimeoutExpired:
            is_in_sync = False
        disk_directory = cluster.directory + "/server1/disk"
        error_count, error_function = read_error_state(disk_directory)
        try:
            write_file(disk_directory + "/probe")
            is_writable = True
        except OSError:
            is_writable = False
        print(*[line[30:300] for line in cluster.read_log("server1").splitlines() if "read-only" in line][:2], sep="\n")
    print(f"ext4_error_count={error_count} first_error={error_function} is_disk_writable={int(is_writable)} is_in_sync={int(is_in_sync)}")
    return int(error_count > 0 or not is_in_sync)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
