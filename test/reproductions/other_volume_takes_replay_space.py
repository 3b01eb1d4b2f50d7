#!/usr/bin/env python3
# reproduction: bug=restores-8 set=long expected=pass
"""After a power loss, writers of another volume on the same XFS disk take the space of a live client's replay.

The disk is slow, and stalls for 0.2 s before the power fails. The appenders' workstation is paused for a few seconds,
in which other jobs fill the disk, and keep retrying. CONTROL=1 puts those jobs on the appenders' own volume.
"""
import contextlib
import mmap
import os
import signal
import time

from deployment import IS_CONTROL, SetupError, log, run_script, try_call, wait_until
from faulty_disk import FaultyDisk

APPENDER_COUNT, FILLER_COUNT, RECORD_SIZE = 4, 8, 16 << 10
OPEN_COUNT, PHASE, ENOSPC_COUNT, WRITE_DELAY_MS, FIRST_RECORD_COUNT = range(5)
APPENDING, FILLING, RETRYING, CLOSING = 1, 2, 3, 4
MIN_REPLAY_COUNT = 150
state = memoryview(mmap.mmap(-1, 4096)).cast("q")


class SlowDisk(FaultyDisk):
    def serve_requests(self, image, device):
        write_at = os.pwrite

        def write_after_delay(*arguments):
            time.sleep(state[WRITE_DELAY_MS] / 1000)
            return write_at(*arguments)

        os.pwrite = write_after_delay  # in the child process only
        super().serve_requests(image, device)


def start_child(function, path, *arguments):
    open_count = state[OPEN_COUNT]
    if (pid := os.fork()) == 0:
        try:
            descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
            state[OPEN_COUNT] += 1
            function(descriptor, *arguments)
            os._exit(0)
        finally:
            os._exit(1)
    wait_until(lambda: state[OPEN_COUNT] > open_count, "the file is open", interval=0.001)
    return pid


def wait_for_phase(phase):
    wait_until(lambda: state[PHASE] >= phase, f"phase {phase} begins", timeout=120, interval=0.001)


def fill_disk(descriptor):
    wait_for_phase(RETRYING)
    while True:
        if try_call(os.write, descriptor, b"f" * (512 << 10)) == "ENOSPC":
            state[ENOSPC_COUNT] += 1
            time.sleep(0.01)


def append_records(descriptor, index):
    wait_for_phase(APPENDING)
    with contextlib.suppress(OSError):
        while state[PHASE] == APPENDING:
            os.write(descriptor, b"a" * RECORD_SIZE)
            state[FIRST_RECORD_COUNT + index] += 1
    wait_for_phase(CLOSING)
    os.close(descriptor)


def cut_power(server, appending_host):
    """Restart server with appending_host paused, and return the number of acknowledged records that its disk lacks."""
    state[WRITE_DELAY_MS] = 0
    time.sleep(0.3)
    state[WRITE_DELAY_MS] = 400
    time.sleep(0.2)
    server.process.kill()
    state[WRITE_DELAY_MS] = 2
    server.fail_disk()
    server.stop(signal.SIGKILL)
    appending_host.process.send_signal(signal.SIGSTOP)
    server.unmount_disk()
    server.mount_disk()
    server.start()
    stored_size = sum(os.stat(f"{server.disk}/logs/{index}").st_size for index in range(APPENDER_COUNT))
    return sum(state[FIRST_RECORD_COUNT:]) - stored_size // RECORD_SIZE


def main(deployment):
    deployment.file_system, deployment.image_size = "xfs", 1 << 30
    _, server = deployment.add_servers(2)
    server.stop()
    SlowDisk(server)
    server.start()
    for name in "logs", "renders":
        deployment.run_admin("volume", "add", name, server.get_location(name, creates=True))
    appending_host, filling_host = deployment.add_workstation(), deployment.add_workstation()
    filled_directory = filling_host.mountpoint + ("/logs" if IS_CONTROL else "/renders")
    filler_pids = [start_child(fill_disk, f"{filled_directory}/frame{index}") for index in range(FILLER_COUNT)]
    time.sleep(3)  # The marks of those files expire.
    paths = [f"{appending_host.mountpoint}/logs/{index}" for index in range(APPENDER_COUNT)]
    appender_pids = [start_child(append_records, path, index) for index, path in enumerate(paths)]
    state[PHASE] = APPENDING
    for _ in range(12):
        record_count = cut_power(server, appending_host)
        log("records to replay:", record_count)
        if record_count >= MIN_REPLAY_COUNT:
            break
        appending_host.process.send_signal(signal.SIGCONT)
        total_count = sum(state[FIRST_RECORD_COUNT:])
        wait_until(lambda: sum(state[FIRST_RECORD_COUNT:]) > total_count + 200, "the appends continue", interval=0.001)
    else:
        raise SetupError(f"no power loss left {MIN_REPLAY_COUNT} records to replay")
    state[PHASE] = FILLING
    with open(filled_directory + "/allocated", "wb") as output:
        usage = os.statvfs(server.disk)
        os.posix_fallocate(output.fileno(), 0, usage.f_bavail * usage.f_frsize - (40 << 20))
    state[PHASE] = RETRYING
    time.sleep(3)
    log(f"the workstation continues; enospc_count={state[ENOSPC_COUNT]}")
    appending_host.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    state[PHASE] = CLOSING
    failed_close_count = sum(os.waitpid(pid, 0)[1] != 0 for pid in appender_pids)
    for pid in filler_pids:
        os.kill(pid, signal.SIGKILL)
    lost_sizes = [max(0, state[FIRST_RECORD_COUNT + index] * RECORD_SIZE - os.stat(path).st_size) for index, path in enumerate(paths)]
    reserve_size = os.stat(server.disk + "/logs.nelfs/undo-reserve").st_size
    return any(lost_sizes), f"lost_bytes={lost_sizes} failed_close_count={failed_close_count} undo_reserve_size={reserve_size}"


run_script(main)
