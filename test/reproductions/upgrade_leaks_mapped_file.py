#!/usr/bin/python3
# reproduction: bug=traces-1 set=long expected=pass
"""After `nelfs upgrade`, a mapped file that was the target of a `stat` keeps its space when it is unlinked and closed.

CONTROL=1 makes no upgrade. CONTROL=2 makes no `stat`.
"""
import mmap
import os
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option

CONTROL = get_option("CONTROL", 0)
FILE_COUNT, UPGRADE_COUNT, PAGE_SIZE, RELEASE_TIMEOUT = 24, 10, 4096, 30


def store_and_stat(mapped_path, stat_path, stop_path):
    with open(mapped_path, "w+b", buffering=0) as file:
        file.write(bytes(PAGE_SIZE))
        with mmap.mmap(file.fileno(), PAGE_SIZE) as mapping:
            while not os.path.exists(stop_path):
                mapping[0] ^= 1
                if CONTROL != 2:
                    os.stat(stat_path)
                time.sleep(0.01)
    os.unlink(mapped_path)
    return True


def main():
    with Cluster(1, image_size=1 << 30) as cluster:
        # The cluster's own mount has a supervisor's socket, which is gone, so it refuses an upgrade.
        os.mkdir(mountpoint := cluster.local_directory + "/mount")
        with open(cluster.directory + "/client0/config.toml") as original, open(
            config_path := cluster.local_directory + "/mount.toml", "w"
        ) as config:
            config.write(f"mountpoint = '{mountpoint}'\n")
            config.writelines(line for line in original if not line.startswith(("mountpoint", "metrics_listen")))
        subprocess.Popen([cluster.binary, "mount", "--config", config_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            deadline = time.monotonic() + 20
            while not os.path.ismount(mountpoint + "/vol0") and time.monotonic() < deadline:
                time.sleep(0.1)
            stop_path = cluster.local_directory + "/stop"
            names = [f"file{index}" for index in range(FILE_COUNT)]
            workers = [
                cluster.start_child(store_and_stat, f"{mountpoint}/vol0/{name}", cluster.get_path(0, name), stop_path) for name in names
            ]
            for _ in range(UPGRADE_COUNT):
                time.sleep(0.5)
                if CONTROL != 1:
                    subprocess.run([cluster.binary, "upgrade", mountpoint], capture_output=True, timeout=60, check=True)
            os.mkdir(stop_path)
            if not all([cluster.wait_for_result(worker) for worker in workers]):
                raise RuntimeError("a worker has failed")
            deadline = time.monotonic() + RELEASE_TIMEOUT
            while (orphans := os.listdir(cluster.directory + "/server0/disk/state/orphans")) and time.monotonic() < deadline:
                time.sleep(0.5)
        finally:
            subprocess.run(["umount", "--recursive", "--lazy", mountpoint], timeout=30)
    print(f"leaked_file_count={len(orphans)} of {FILE_COUNT}")
    return int(len(orphans) > 0)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
