#!/usr/bin/python3
# reproduction: bug=storage-8 set=quick expected=pass
"""On ext4 with the inline_data feature, recovery cannot open small directories by ID.

CASE=start: after a power loss the volume never starts again.
CASE=loss: a rename that returned just before the power loss is dropped, and the volume serves.
CONTROL=1 formats the disk without inline_data. A refusal of the file system before any call counts as fixed.
"""
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

features = "^inline_data" if get_option("CONTROL", 0) else "inline_data"
case = get_option("CASE", "start")


def rename_and_cut_power(cluster):
    signal.alarm(120)
    server_pid = cluster.get_pid("server0")
    os.makedirs(cluster.get_path(0, "show/shot"))
    write_file(cluster.get_path(0, "show/shot/old"), b"data")
    time.sleep(6.5)  # the tree sync
    os.rename(cluster.get_path(0, "show/shot/old"), cluster.get_path(0, "show/shot/new"))
    if case == "start":
        time.sleep(0.1)  # the outcome is flushed within 10 ms
    os.kill(server_pid, signal.SIGSTOP)
    cluster.run_command("power-loss", "server0")
    for _ in range(3):
        if (result := cluster.run_command("start", "server0", check=False)).returncode == 0:
            return os.listdir(cluster.get_path(1, "show/shot"))
    return "three starts failed: " + result.stderr.strip().rsplit('": ', 1)[-1]


def main():
    cluster = Cluster(image_size=512 << 20)
    image_path = cluster.directory + "/server0/disk.img"
    os.mkdir(cluster.directory + "/server0")
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-I", "256", "-O", features, image_path, "512M"], check=True, capture_output=True)
    try:
        with cluster:
            listing = cluster.wait_for_result(cluster.start_child(rename_and_cut_power, cluster))
    except RuntimeError as error:
        if "inline_data" not in str(error):
            raise
        print("the server refuses inline_data")
        return 0
    assert listing is not None
    print(f"{features}, case {case}: expected ['new']; actual {listing}")
    return int(listing != ["new"])


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
