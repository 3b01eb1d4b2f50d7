#!/usr/bin/python3
# reproduction: bug=readers-3 set=quick expected=pass
"""readers-3: after a restart, stores that need a tenth of the free space are lost if a smaller sparse file has an owner too.

CONTROL=1 omits the store to the other file.
"""
import contextlib
import mmap
import os
import select
import signal

from harness import Cluster, get_option, run_scenario_and_exit, set_user

FREE_SIZE, STORED_SIZE = 80 << 20, 8 << 20


def store_and_stop(path: str, file_size: int, stored_size: int) -> None:
    set_user(65534)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, file_size)
    mapping = mmap.mmap(descriptor, file_size)
    mapping[:stored_size] = b"s" * stored_size
    os.kill(os.getpid(), signal.SIGSTOP)


def allocate_space(path: str, remaining_size: int) -> None:
    set_user(65534)
    usage = os.statvfs(os.path.dirname(path))
    with contextlib.suppress(OSError):  # ENOSPC is right if the stores have a reservation.
        os.posix_fallocate(os.open(path, os.O_WRONLY | os.O_CREAT), 0, usage.f_bavail * usage.f_frsize - remaining_size)


def run_scenario() -> tuple[bool, str]:
    with Cluster(2, options=["--file-system", "ext4"], image_size=1 << 30) as cluster:
        cluster.wait_for_result(cluster.start_child(allocate_space, cluster.get_path(1, "earlier"), FREE_SIZE))
        files = [(cluster.get_path(1, "other"), FREE_SIZE, 1), (cluster.get_path(0, "output"), 2 * FREE_SIZE, STORED_SIZE)]
        for arguments in files[get_option("CONTROL", 0):]:
            os.waitpid(cluster.start_child(store_and_stop, *arguments)[0], os.WUNTRACED)
        cluster.send_signal("server0", signal.SIGKILL)
        cluster.send_signal("client0", signal.SIGSTOP)  # It stands for a writeback that starts later than the other host's call.
        cluster.run_command("start", "server0")
        filler = cluster.start_child(allocate_space, cluster.get_path(1, "filler"), STORED_SIZE // 4)
        select.select([os.pidfd_open(filler[0])], [], [], 5)  # A correct allocation waits for client0.
        cluster.send_signal("client0", signal.SIGCONT)
        cluster.wait_for_result(filler)
        with open(cluster.get_path(1, "output"), "rb") as output:
            lost_size = STORED_SIZE - output.read(STORED_SIZE).count(b"s")
    return lost_size > 0, f"lost_size={lost_size}"


run_scenario_and_exit(run_scenario)
