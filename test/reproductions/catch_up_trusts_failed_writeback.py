#!/usr/bin/python3
# reproduction: bug=mirror-4 set=long expected=pass
"""After a write error on the standby's disk during a catch-up, the retry declares data in sync that is not on that disk.

The retry compares the clean pages that the failed writeback left in the page cache. After a failover and a power loss,
the file reads as zeros. The write errors come from a temporary size limit on the standby's own loop device.
CONTROL=1 removes the limit before the standby starts.
"""
import fcntl
import os
import re
import signal
import struct
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
FAILING_OFFSET = 800 << 20  # beyond the journal and the inode tables of a 1 GiB image
DATA = os.urandom(16 << 20)


def run_program(*arguments):
    return subprocess.run(arguments, check=True, capture_output=True, text=True, timeout=60).stdout


def find_loop_device(server_directory):
    device = run_program("findmnt", "-no", "SOURCE", "--mountpoint", server_directory + "/disk").strip()
    backing_file = open(f"/sys/block/{os.path.basename(device)}/loop/backing_file").read().strip()
    if backing_file != os.path.realpath(server_directory + "/disk.img"):
        raise RuntimeError(f"{device} is backed by {backing_file}, not by this cluster's image")
    return device


def set_size_limit(device, size):
    get_status, set_status, size_limit_offset = 0x4C05, 0x4C04, 32
    with open(device, "rb+", buffering=0) as loop:
        status = bytearray(232)
        fcntl.ioctl(loop, get_status, status)
        struct.pack_into("Q", status, size_limit_offset, size)
        fcntl.ioctl(loop, set_status, status)


def occupy_low_blocks(disk):
    """Leave free only blocks from FAILING_OFFSET on."""
    filler = disk + "/filler"
    subprocess.run(["fallocate", "-l", "1G", filler], capture_output=True, timeout=60)
    for first, last, physical in re.findall(
        r"^ *\d+: +(\d+)\.\. *(\d+): +(\d+)\.\.", run_program("filefrag", "-v", "-b4096", filler), re.M
    ):
        start = int(first) + max(0, FAILING_OFFSET // 4096 - int(physical))
        if start <= int(last):
            run_program("fallocate", "-p", "-o", str(start * 4096), "-l", str((int(last) + 1 - start) * 4096), filler)
    run_program("sync", "-f", filler)


def run_scenario(cluster):
    standby_directory = cluster.directory + "/server1"
    write_file(cluster.get_path(0, "asset"))
    time.sleep(1)
    cluster.send_signal("server1", signal.SIGKILL)
    with open(cluster.get_path(0, "asset"), "ab", buffering=0) as output:
        for offset in range(0, len(DATA), 1 << 20):
            output.write(DATA[offset : offset + (1 << 20)])
        os.fsync(output.fileno())
    occupy_low_blocks(standby_directory + "/disk")
    device = find_loop_device(standby_directory)
    set_size_limit(device, FAILING_OFFSET)
    if IS_CONTROL:
        set_size_limit(device, 0)
    cluster.run_command("start", "--no-wait", "server1")
    standby_copy = standby_directory + "/disk/standby/export/asset"
    deadline = time.monotonic() + 40
    while not IS_CONTROL:
        errors = [line for line in cluster.read_log("server1").splitlines() if "volume=vol0" in line and "input/output error" in line]
        if errors and os.stat(standby_copy).st_size == len(DATA):
            print(errors[-1])
            time.sleep(3)
            set_size_limit(device, 0)
            break
        if time.monotonic() > deadline:
            set_size_limit(device, 0)
            raise RuntimeError("server1 reported no I/O error within 40 s")
        time.sleep(0.05)
    cluster.run_admin("volume", "wait-sync", timeout=90).check_returncode()
    print(cluster.run_admin("volume", "compare", "vol0").stdout.strip())
    cluster.send_signal("server0", signal.SIGKILL)
    os.stat(cluster.get_path(0, "asset"))
    cluster.run_command("power-loss", "server1")
    cluster.run_command("start", "--no-wait", "server1")
    cluster.run_command("start", "server0")
    cluster.run_admin("volume", "wait-sync", "vol0", timeout=90).check_returncode()

    def count_wrong_blocks(actual):
        return sum(actual[offset : offset + 4096] != DATA[offset : offset + 4096] for offset in range(0, len(DATA), 4096))

    actual = open(cluster.get_path(0, "asset"), "rb").read()
    former_primary_copy = open(cluster.directory + "/server0/disk/export/asset", "rb").read()
    print(
        f"size={len(actual)} wrong_blocks={count_wrong_blocks(actual)} of {len(DATA) // 4096} all_zeros={not any(actual)} "
        f"wrong_blocks_on_former_primary={count_wrong_blocks(former_primary_copy)}"
    )
    return int(actual != DATA)


try:
    with Cluster(1, 3, ["--replicas", "2"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
