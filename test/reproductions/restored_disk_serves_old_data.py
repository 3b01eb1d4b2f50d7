#!/usr/bin/python3
# reproduction: bug=journal-4 set=long expected=pass
"""A replica whose disk lost less than the last second becomes the primary and serves old data.

The standby is out of sync. The primary's disk is restored to just before an fsynced write whose client is gone.
CONTROL=1 waits 3 s after that write, so that etcd has its log position and the disk is refused.
"""
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL, CLIENT_COUNT = get_option("CONTROL", 0), 2


def run_program(*arguments):
    return subprocess.run(arguments, check=True, capture_output=True, text=True, timeout=60).stdout


def run_scenario(cluster):
    disk, image = cluster.directory + "/server0/disk", cluster.directory + "/server0/disk.img"
    device = run_program("findmnt", "-no", "SOURCE", "--mountpoint", disk).strip()
    if open(f"/sys/block/{os.path.basename(device)}/loop/backing_file").read().strip() != os.path.realpath(image):
        raise RuntimeError(f"{disk} is not a mount of {image}")
    cluster.send_signal("client1", signal.SIGKILL)
    # A foreign file keeps the standby of vol0 from catching up, while server1 keeps its vote in etcd.
    cluster.send_signal("server1", signal.SIGKILL)
    time.sleep(0.5)
    shutil.rmtree(cluster.directory + "/server1/disk/standby/state")
    write_file(cluster.directory + "/server1/disk/standby/export/foreign-file")
    cluster.run_command("start", "--no-wait", "server1")
    write_file(cluster.get_path(0, "version"), b"old")
    time.sleep(3)
    run_program("fsfreeze", "-f", disk)
    try:
        run_program("cp", "--sparse=always", image, image + ".snapshot")
    finally:
        run_program("fsfreeze", "-u", disk)
    descriptor = os.open(cluster.get_path(0, "version"), os.O_WRONLY)
    os.write(descriptor, b"new")
    os.fsync(descriptor)
    os.close(descriptor)
    time.sleep(3 if IS_CONTROL else 0)
    for node in ("server0", "client0"):
        cluster.send_signal(node, signal.SIGKILL)
    for _ in range(100):
        if subprocess.run(["umount", disk], capture_output=True, timeout=60).returncode == 0:
            break
        time.sleep(0.1)
    else:
        raise RuntimeError(f"{disk} is still busy after 10 s")
    os.rename(image + ".snapshot", image)
    for node in ("server0", "client1"):
        cluster.run_command("start", "--no-wait", node, check=False)
    try:
        answer = open(cluster.get_path(1, "version")).read()
    except OSError as error:
        answer = format_error(error)
    print(f"acknowledged=new read={answer}")
    return int(answer == "old")


try:
    with Cluster(CLIENT_COUNT, 3, ["--replicas", "2", "--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
