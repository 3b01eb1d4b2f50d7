#!/usr/bin/python3
# reproduction: bug=storage-11 set=long expected=pass
"""Recovery drops an acknowledged O_SYNC write without an error, if repeating it gives ENOSPC.

The disk has 81.5 MiB free. One 40 MiB write succeeds; the power loss restores its stage file. Then O_SYNC writes
of 1 MiB succeed, and the power fails within 10 ms of the last reply. WRITE_COUNTS lists the counts to try, near the
size of the 16 MiB reserve; a higher count makes the start fail, as in stage_file_blocks_recovery.py.
FILE_SYSTEM selects ext4 or xfs. CONTROL=1 writes the 40 MiB in calls of 512 KiB, which use no stage.
"""
import mmap
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

is_control = get_option("CONTROL", 0)
file_system = get_option("FILE_SYSTEM", "ext4")
MIB = 1 << 20


def write_and_cut_power(cluster, write_count):
    signal.alarm(100)
    server_pid, data = cluster.get_pid("server0"), mmap.mmap(-1, MIB)  # page-aligned, so that one request carries it
    data.write(os.urandom(MIB))
    filler, large = (os.open(cluster.get_path(0, name), os.O_CREAT | os.O_WRONLY) for name in ("filler", "large"))
    journal = os.open(cluster.get_path(0, "journal"), os.O_CREAT | os.O_WRONLY | os.O_SYNC)
    usage = os.statvfs(cluster.get_path(0))
    os.posix_fallocate(filler, 0, usage.f_bavail * usage.f_frsize - 81 * MIB - MIB // 2)
    time.sleep(6)  # the tree sync
    step = MIB // 2 if is_control else 40 * MIB
    for _ in range(40 * MIB // step):
        assert os.write(large, b"L" * step) == step
    os.fsync(large)
    time.sleep(0.5)
    for _ in range(write_count):
        assert os.write(journal, data) == MIB
    os.kill(server_pid, signal.SIGKILL)
    cluster.run_command("power-loss", "server0")
    if cluster.run_command("start", "server0", check=False).returncode:
        return "the start failed"
    os.fsync(journal)
    with open(cluster.get_path(1, "journal"), "rb") as recovered:
        content = recovered.read()
    return "recovered" if content == bytes(data) * write_count else f"fsync succeeds, and the file has {len(content) / MIB:g} MiB"


def main():
    for write_count in map(int, get_option("WRITE_COUNTS", "17 18 19").split()):
        with Cluster(options=("--file-system", file_system), image_size=1 << 30) as cluster:
            outcome = cluster.wait_for_result(cluster.start_child(write_and_cut_power, cluster, write_count))
        assert outcome is not None
        if outcome != "recovered":
            break
    print(f"{file_system}: {write_count} MiB of O_SYNC writes were acknowledged; {outcome}")
    return int(outcome != "recovered")


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
