#!/usr/bin/python3
# reproduction: bug=callers-6 set=long expected=pass
"""`nelfs upgrade` makes a program's io_uring writes at the file position fail with EOPNOTSUPP.

CONTROL=1 makes no upgrade.
"""
import collections
import os
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option
from io_uring_ring import ENTRY_LINK, FILE_POSITION, OP_WRITE, Ring, get_address

IS_CONTROL = get_option("CONTROL", 0) == 1


def write_records(path, stop_path):
    """Return how often each result occurred, in chains of four writes."""
    ring, record, counts = Ring(), bytearray(b"record\n"), collections.Counter()
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    while not os.path.exists(stop_path):
        for flags in (ENTRY_LINK, ENTRY_LINK, ENTRY_LINK, 0):
            ring.queue_request(OP_WRITE, descriptor, get_address(record), len(record), FILE_POSITION, flags)
        counts.update(ring.wait_for_results())
    return counts


def main():
    with Cluster(1) as cluster:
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
            stop_path, upgrade_count = cluster.local_directory + "/stop", 0
            writer = cluster.start_child(write_records, mountpoint + "/vol0/log", stop_path)
            for _ in range(10):
                time.sleep(0.3)
                if not IS_CONTROL:
                    upgrade_count += (
                        subprocess.run([cluster.binary, "upgrade", mountpoint], capture_output=True, timeout=60).returncode == 0
                    )
            os.mkdir(stop_path)
            counts = cluster.wait_for_result(writer)
        finally:
            subprocess.run(["umount", "--recursive", "--lazy", mountpoint], timeout=30)
    if not counts or not (IS_CONTROL or upgrade_count):
        raise RuntimeError(f"results={counts} upgrade_count={upgrade_count}")
    print(f"upgrades={upgrade_count} results={counts}")
    return int(list(counts) != ["7"])


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
