#!/usr/bin/env python3
# reproduction: bug=operator-1 set=long expected=pass
"""M27, C12, T3, L1: `volume move` succeeds while an unrelated server hangs, and mounts lose the volume and their locks.

A mount learns of map changes by one long poll at one random server. The script pauses (SIGSTOP) the server
at which the mount waits, which has no part in the volume, and moves the volume between two healthy servers.
CONTROL=1 pauses another unrelated server, at which the mount does not wait.
"""
import fcntl
import multiprocessing
import os
import re
import signal
import time

from deployment import IS_CONTROL, SetupError, log, run_command, run_script, try_call


def find_polled_server(deployment, workstation):
    """Return the server to whose control port the mount has a connection."""
    for line in run_command("ss", "-Htnp", "state", "established", "dport = :7441").stdout.splitlines():
        if f"pid={workstation.process.pid}," in line:
            return deployment.servers[int(re.search(r"127\.0\.1\.(\d+):7441", line)[1]) - 1]


def append_records(path, returned_size, is_stopping):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    while not is_stopping.value and try_call(os.write, descriptor, b"x") == 1:
        returned_size.value += 1
        time.sleep(0.0005)


def main(deployment):
    servers = deployment.add_servers(5)
    source, target, unrelated = servers[1], servers[2], servers[3:]
    deployment.run_admin("volume", "add", "projects", source.get_location("projects", creates=True))
    other, holder = deployment.add_workstation(), deployment.add_workstation()
    # Each new map makes the mounts choose a server again. The map of the move must be the next one.
    for attempt in range(200):
        time.sleep(0.2)
        polled = find_polled_server(deployment, holder)
        if polled in unrelated and find_polled_server(deployment, other) in servers[:3]:
            break
        deployment.run_admin("host", "set-address", "store1", servers[0].address)
    else:
        raise SetupError("the mount never waited at an unrelated server")
    returned_size, is_stopping = multiprocessing.RawValue("q", 0), multiprocessing.RawValue("b", 0)
    writer = multiprocessing.Process(target=append_records, args=(holder.mountpoint + "/projects/job.log", returned_size, is_stopping))
    writer.start()
    lock = os.open(holder.mountpoint + "/projects/build.lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(lock, fcntl.LOCK_EX)
    unlinked = os.open(holder.mountpoint + "/projects/scratch", os.O_CREAT | os.O_RDWR)
    os.write(unlinked, b"intermediate result")
    os.fsync(unlinked)
    os.unlink(holder.mountpoint + "/projects/scratch")

    paused = polled if not IS_CONTROL else next(server for server in unrelated if server is not polled)
    paused.process.send_signal(signal.SIGSTOP)
    log(f"{holder.name} waits for maps at {polled.name}; paused {paused.name}, which has no volume and is no coordinator")
    move = deployment.run_admin("volume", "move", "projects", target.get_location("projects"))
    log("volume move exited with 0:", move.stdout.splitlines()[-1])
    log("status of projects:", deployment.get_volume_status("projects")["state"])

    start, errors, is_lock_taken = time.monotonic(), set(), False
    second_lock = os.open(other.mountpoint + "/projects/build.lock", os.O_RDWR)
    while time.monotonic() - start < 200:
        result = try_call(os.stat, holder.mountpoint + "/projects/build.lock")
        is_lock_taken = is_lock_taken or try_call(fcntl.flock, second_lock, fcntl.LOCK_EX | fcntl.LOCK_NB) is None
        if not isinstance(result, str):
            break
        errors.add(result)
        time.sleep(0.5)
    duration, content = time.monotonic() - start, try_call(os.pread, unlinked, 100, 0)
    is_stopping.value = 1
    writer.join()
    lost_count = returned_size.value - os.stat(other.mountpoint + "/projects/job.log").st_size
    has_bug = lost_count > 0 or bool(errors) or is_lock_taken or content != b"intermediate result"
    return has_bug, (
        f"after the move the mount reached the volume in {duration:.1f} s, errors={sorted(errors)}, "
        f"its flock granted to another client={is_lock_taken}, read of its unlinked file={content!r}, "
        f"acknowledged appends lost={lost_count}"
    )


run_script(main)
