#!/usr/bin/python3
# reproduction: bug=core-2 set=quick expected=pass
"""core-2: a read through another descriptor on the writer's mount returns bytes that a crash of server and mount then removes.

CONTROL=1 reads through the other mount.
"""
import contextlib
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL, RECORD = get_option("CONTROL", 0), b"second record\n"


def run_scenario(cluster):
    server_pid, mount_pid = cluster.get_pid("server0"), cluster.get_pid("client0")
    writer = os.open(cluster.get_path(0, "log"), os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)
    reader = os.open(cluster.get_path(int(IS_CONTROL), "log"), os.O_RDONLY)
    os.write(writer, b"first record\n")
    time.sleep(0.1)
    os.write(writer, RECORD)
    seen_data = os.pread(reader, 4096, 0)
    os.kill(server_pid, signal.SIGKILL)
    os.kill(mount_pid, signal.SIGKILL)
    for descriptor in (writer, reader):
        with contextlib.suppress(OSError):
            os.close(descriptor)
    for node in ("server0", "client0"):
        cluster.run_command("start", node)
    with open(cluster.get_path(1, "log"), "rb") as log:
        final_data = log.read()
    print(f"read_before_crash={seen_data} read_after_crash={final_data}")
    return int(not final_data.startswith(seen_data))


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
