#!/usr/bin/python3
# reproduction: bug=journal-9 set=long expected=pass
"""A live client's acknowledged appends are forfeited after a server kill.

TRIGGER=full_disk: the replay of one file fails with ENOSPC, and a second file, whose append needs no block, loses it too.
TRIGGER=slow_client: the client reconnects 10 s after the restart.
CONTROL=1 lets the client reconnect at once, to a disk with free space.
"""
import os
import signal
import sys
import time
import traceback

from harness import Cluster, format_error, get_option

trigger = "none" if get_option("CONTROL", 0) else get_option("TRIGGER", "full_disk")


def fill_disk(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    offset, step = os.fstat(descriptor).st_size, 64 << 20
    while step >= 4096:
        try:
            os.posix_fallocate(descriptor, offset, step)
            offset += step
        except OSError:
            step //= 2
    os.close(descriptor)


def write_and_kill(cluster, attempt, pipe):
    """Append, kill the server, pause the mount, and return the result of fsync once the mount resumes."""
    signal.alarm(90)
    large, small = (os.open(cluster.get_path(0, f"{name}{attempt}"), os.O_CREAT | os.O_WRONLY | os.O_APPEND) for name in ("large", "small"))
    server_pid, mount_pid = cluster.get_pid("server0"), cluster.get_pid("client0")
    os.write(small, b"line 1\n")
    os.fsync(small)
    time.sleep(0.05)
    os.write(large, bytes(100 << 10))
    os.write(small, b"line 2\n")
    os.kill(server_pid, signal.SIGKILL)
    os.kill(mount_pid, signal.SIGSTOP)
    os.write(pipe, b"x")
    try:
        os.fsync(small)
        return "ok"
    except OSError as error:
        return format_error(error)


def run_case(cluster):
    for attempt in range(10):
        read_end, write_end = os.pipe()
        writer = cluster.start_child(write_and_kill, cluster, attempt, write_end)
        os.close(write_end)
        assert os.read(read_end, 1), "the writer exited before it killed the server"
        try:
            cluster.run_command("start", "server0")
            needs_replay = os.stat(f"{cluster.directory}/server0/disk/export/large{attempt}").st_size == 0
            if needs_replay and trigger == "full_disk":
                fill_disk(cluster.get_path(1, "filler"))
            elif needs_replay and trigger == "slow_client":
                time.sleep(10)
        finally:
            cluster.send_signal("client0", signal.SIGCONT)
        fsync_result = cluster.wait_for_result(writer)
        if needs_replay:  # otherwise the log was flushed before the kill
            with open(cluster.get_path(1, f"small{attempt}")) as result:
                return result.read(), fsync_result


def main():
    with Cluster(image_size=512 << 20) as cluster:
        content, fsync_result = run_case(cluster)
    print(f"trigger={trigger}: two lines were acknowledged; another client reads {content!r}; the writer's fsync gives {fsync_result}")
    return int(content != "line 1\nline 2\n")


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
