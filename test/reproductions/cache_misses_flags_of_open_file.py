#!/usr/bin/python3
# reproduction: bug=caches-6 set=6.12 expected=stale_while_open=True.stale_after_close=False
"""Linux 6.12 reports no change of inode flags, so a cache keeps the earlier ctime until the changing process closes the file."""
import fcntl
import os
import struct
import sys
import time

from deployment import run_command
from harness import Cluster

FS_IOC_GETFLAGS, FS_IOC_SETFLAGS, FS_NODUMP_FL = 0x80086601, 0x40086602, 0x40

os.environ["NELFS_TEST_CACHES"] = "hot"
with Cluster(client_count=1, server_count=2) as cluster:
    mounted, exported = cluster.get_path(0, "file"), cluster.directory + "/server0/disk/export/file"
    run_command("touch", mounted)

    def is_stale():
        return os.stat(mounted).st_ctime_ns != os.stat(exported).st_ctime_ns

    while "started to cache a volume" not in cluster.read_log("server1"):
        is_stale()
    with open(exported) as opened:
        for _ in range(30):  # The mount attaches, and the cache fills the inode.
            is_stale()
            time.sleep(0.1)
        (flags,) = struct.unpack("i", fcntl.ioctl(opened, FS_IOC_GETFLAGS, bytes(4)))
        fcntl.ioctl(opened, FS_IOC_SETFLAGS, struct.pack("i", flags | FS_NODUMP_FL))
        is_stale_while_open = is_stale()
    is_stale_after_close = is_stale()
print(f"stale_while_open={is_stale_while_open} stale_after_close={is_stale_after_close}")
sys.exit(is_stale_while_open or is_stale_after_close)
