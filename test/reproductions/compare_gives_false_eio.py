#!/usr/bin/env python3
# reproduction: bug=volumes-3 set=long expected=pass
"""`volume compare` of a healthy XFS volume that is being written fails with "input/output error".

CONTROL=1 uses ext4. It takes up to 40 s.
"""
import os
import random
import signal
import time

from deployment import IS_CONTROL, run_script


def change_files(directory, seed):
    generator = random.Random(seed)
    while True:
        descriptor = os.open(f"{directory}/{generator.randrange(3)}", os.O_CREAT | os.O_RDWR)
        size = os.fstat(descriptor).st_size
        offset, choice = generator.randrange(size + 5000), generator.randrange(4) if size < 2_000_000 else 0
        if choice == 0:
            os.ftruncate(descriptor, offset // 2)
        elif choice == 1:
            os.posix_fallocate(descriptor, offset, 9000)
        else:
            os.pwrite(descriptor, b"x" * generator.choice([100, 5000, 70000, 300000]), generator.choice([offset, size]))
        os.close(descriptor)


def main(deployment):
    deployment.file_system = "ext4" if IS_CONTROL else "xfs"
    primary, standby, _ = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    volume_path, pids = deployment.add_workstation().mountpoint + "/data", []
    for index in range(6):
        os.mkdir(f"{volume_path}/{index}")
        if (pid := os.fork()) == 0:
            try:
                change_files(f"{volume_path}/{index}", index)
            finally:
                os._exit(0)
        pids.append(pid)
    deadline, comparison_count = time.monotonic() + 35, 0
    while True:
        result, comparison_count = deployment.run_admin("volume", "compare", "data", check=False), comparison_count + 1
        if result.returncode or time.monotonic() > deadline:
            break
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    return result.returncode != 0, f"comparison_count={comparison_count} exit_code={result.returncode} output={result.stdout.strip()[:150]!r}"


run_script(main)
