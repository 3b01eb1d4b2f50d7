#!/usr/bin/python3
# reproduction: bug=core-1 set=quick expected=pass
"""core-1: fchmod, fchown, ftruncate, fsetxattr and futimens that have returned are undone by a crash of server and mount.

futimens is undone in part: the atime stays. CONTROL=1 calls fsync before the crash.
"""
import contextlib
import os
import signal
import sys
import time
import traceback

from harness import Cluster, get_option

IS_CONTROL, TIME_NS = get_option("CONTROL", 0), 10**18


def run_scenario(cluster):
    os.umask(0o022)
    server_pid, mount_pid = cluster.get_pid("server0"), cluster.get_pid("client0")
    changes = {
        "fchmod": lambda descriptor: os.fchmod(descriptor, 0o600),
        "fchown": lambda descriptor: os.fchown(descriptor, 1000, 1000),
        "ftruncate": lambda descriptor: os.ftruncate(descriptor, 10),
        "fsetxattr": lambda descriptor: os.setxattr(descriptor, "user.tag", b"1"),
        "futimens": lambda descriptor: os.utime(descriptor, ns=(TIME_NS, TIME_NS)),
    }
    descriptors = {name: os.open(cluster.get_path(0, name), os.O_CREAT | os.O_WRONLY, 0o644) for name in changes}
    for descriptor in descriptors.values():
        os.write(descriptor, b"x" * 100)
        os.fsync(descriptor)
    time.sleep(0.1)
    for name, change in changes.items():
        change(descriptors[name])
    if IS_CONTROL:
        for descriptor in descriptors.values():
            os.fsync(descriptor)
    os.kill(server_pid, signal.SIGKILL)
    os.kill(mount_pid, signal.SIGKILL)
    for descriptor in descriptors.values():
        with contextlib.suppress(OSError):
            os.close(descriptor)
    for node in ("server0", "client0"):
        cluster.run_command("start", node)
    status = {name: os.stat(cluster.get_path(1, name)) for name in changes}
    times = status["futimens"].st_atime_ns == TIME_NS, status["futimens"].st_mtime_ns == TIME_NS
    is_present = {
        "fchmod": status["fchmod"].st_mode & 0o777 == 0o600,
        "fchown": status["fchown"].st_uid == 1000,
        "ftruncate": status["ftruncate"].st_size == 10,
        "fsetxattr": "user.tag" in os.listxattr(cluster.get_path(1, "fsetxattr")),
        "futimens": all(times),
    }
    lost_calls = [name for name in changes if not is_present[name]]
    print(f"lost={lost_calls} futimens_has_atime={times[0]} futimens_has_mtime={times[1]}")
    return int(bool(lost_calls))


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
