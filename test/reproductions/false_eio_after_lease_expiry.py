#!/usr/bin/python3
# reproduction: bug=mount-18 set=long expected=pass
"""After a lease expiry, a descriptor that held no lock at that time gives EIO permanently.

The process had locked bytes 0 and 1 and unlocked them one at a time, before its mount is paused for longer than
the lease of 6 s. CONTROL=1 unlocks both bytes in one call.
"""
import fcntl
import os
import signal
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file


def read_after_expiry(cluster):
    with open(cluster.get_path(0, "database"), "w+b") as file:
        for start in (0, 1):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, start)
        for length, start in [(2, 0)] if get_option("CONTROL", 0) else [(1, 0), (1, 1)]:
            fcntl.lockf(file, fcntl.LOCK_UN, length, start)
        cluster.send_signal("client0", signal.SIGSTOP)
        time.sleep(10)
        cluster.send_signal("client0", signal.SIGCONT)
        time.sleep(3)
        assert "the session has ended" in cluster.read_log("client0"), "the lease did not expire"
        try:
            return os.pread(file.fileno(), 1, 0) == b""
        except OSError as error:
            return format_error(error)


try:
    cluster = Cluster(1)
    write_file(cluster.directory + "/cluster.toml", b'lease = "6s"\n')
    with cluster:
        result = read_after_expiry(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"pread {'succeeded' if result is True else f'gave {result}'}")
sys.exit(int(result is not True))
