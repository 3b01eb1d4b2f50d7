#!/usr/bin/env python3
# reproduction: bug=replicas-1 set=long expected=pass
"""A graceful restart (SIGTERM) gives ENOSPC to large overwrites, which need no space, on a nearly full volume.

Each writer replaces its own file's 24 MiB in a loop. The server restarts only after every writer has completed a new write.
CONTROL=1 leaves the restarts out.
"""
import errno
import mmap
import os
import time

from deployment import IS_CONTROL, log, run_command, run_script, wait_until, write_file

WRITER_COUNT, RESTART_COUNT = int(os.environ.get("WRITER_COUNT", 4)), int(os.environ.get("RESTART_COUNT", 12))
WRITE_SIZE, FREE_SIZE = 24 << 20, 26 << 20  # ext4 keeps 16 MiB of FREE_SIZE for itself


def overwrite_forever(path, index, write_counts, error_numbers):
    descriptor, data = os.open(path, os.O_RDWR), b"b" * WRITE_SIZE
    while True:
        try:
            os.pwrite(descriptor, data, 0)
        except OSError as error:
            log(f"writer {index}: {error}")
            error_numbers[index] = error.errno
        write_counts[index] += 1
        time.sleep(0.1)


def main(deployment):
    deployment.image_size = 1 << 30
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    directory = deployment.add_workstation().mountpoint + "/data"
    for index in range(WRITER_COUNT):
        write_file(f"{directory}/{index}", b"a" * WRITE_SIZE)
    usage = os.statvfs(server.disk)
    run_command("fallocate", "-l", str(usage.f_bfree * usage.f_frsize - FREE_SIZE), server.disk + "/filler")
    write_counts, error_numbers = (memoryview(mmap.mmap(-1, 8 * WRITER_COUNT)).cast("q") for _ in range(2))
    pids, stop_durations = [], []
    for index in range(WRITER_COUNT):
        if (pid := os.fork()) == 0:
            try:
                overwrite_forever(f"{directory}/{index}", index, write_counts, error_numbers)
            finally:
                os._exit(0)
        pids.append(pid)
    for _ in range(RESTART_COUNT):
        prior_counts = list(write_counts)
        wait_until(lambda: all(count > prior + 1 for count, prior in zip(write_counts, prior_counts)), "every writer has written")
        if any(error_numbers):
            break
        if not IS_CONTROL:
            start = time.monotonic()
            server.stop()
            stop_durations.append(round(time.monotonic() - start, 1))
            server.start()
    for pid in pids:
        os.kill(pid, 9)
    errors = [errno.errorcode[number] for number in error_numbers if number]
    return bool(errors), f"errors={errors} stop_seconds={stop_durations}"


run_script(main, timeout=170)
