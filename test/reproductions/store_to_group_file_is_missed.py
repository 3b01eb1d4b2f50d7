#!/usr/bin/python3
# reproduction: bug=journal-28 set=long expected=read_after_removal=ok
"""A user keeps a group after a store to a mapping of the server's group file on tmpfs has removed the membership.

CONTROL=1 changes the file with pwrite.
"""
import mmap
import os
import tempfile
import time

from deployment import IS_CONTROL, read_file, try_call
from harness import Cluster, run_scenario_and_exit, write_file

USER_ID, GROUP_ID = 5001, 6000
PASSWD, GROUP = b"root:x:0:0::/:/bin/sh\nann:x:5001:5001::/:/bin/sh\n", b"root:x:0:\nann:x:5001:\nrender:x:6000:ann\n"


def read_as_member(path):
    os.setgroups([GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    return try_call(lambda: read_file(path) and "ok")


def run_scenario():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        write_file(directory + "/passwd", PASSWD)
        write_file(directory + "/group", GROUP)
        descriptor, offset = os.open(directory + "/group", os.O_RDWR), GROUP.rindex(b"ann")
        mapping = mmap.mmap(descriptor, 0)
        mapping[offset : offset + 3] = b"ann"  # Only the first store to a page can set the timestamps.
        with Cluster(1, options=["--identity", "server", "--passwd-file", directory + "/passwd", "--group-file", directory + "/group"]) as cluster:
            write_file(path := cluster.get_path(0, "file"), b"data")
            os.chown(path, 0, GROUP_ID)
            os.chmod(path, 0o640)
            time.sleep(3)  # The server reads a file with recent timestamps again.
            assert cluster.wait_for_result(cluster.start_child(read_as_member, path)) == "ok"
            if IS_CONTROL:
                os.pwrite(descriptor, b"bob", offset)
            else:
                mapping[offset : offset + 3] = b"bob"
            result = cluster.wait_for_result(cluster.start_child(read_as_member, path))
    return result != "EACCES", f"read_after_removal={result}"


run_scenario_and_exit(run_scenario)
