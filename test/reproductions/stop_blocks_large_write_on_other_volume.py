#!/usr/bin/env python3
# reproduction: bug=stops-2 set=long expected=pass
"""After SIGTERM to a server whose disk hangs in a large write, a write of 2 MiB to a volume on another disk neither ends nor fails.

A freeze stands for the hung disk. CONTROL=1 leaves the SIGTERM out. It takes about a minute.
"""
import concurrent.futures
import os
import signal
import time

from deployment import IS_CONTROL, Server, log, run_script, try_call, wait_until

WRITE_SIZE, MAX_SECONDS, FREEZE_SECONDS = 2 << 20, 30, int(os.environ.get("FREEZE_SECONDS", 50))


def measure_write(descriptor, size):
    start = time.monotonic()
    return try_call(os.write, descriptor, b"x" * size), round(time.monotonic() - start, 1)


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    os.mkdir(home_directory := Server(deployment, "second-disk", 2).disk + "/home")
    deployment.run_admin("volume", "add", "home", f"{server.name}:{home_directory}")
    mountpoint = deployment.add_workstation().mountpoint
    wait_until(lambda: all(os.path.ismount(f"{mountpoint}/{name}") for name in ("data", "home")), "the volumes are mounted")
    frozen, large, small = (os.open(f"{mountpoint}/{name}", os.O_WRONLY | os.O_CREAT) for name in ("data/file", "home/large", "home/small"))
    for descriptor in frozen, large:
        os.write(descriptor, b"x" * WRITE_SIZE)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with server.prepare_freeze() as freeze:
            freeze()
            frozen_write = executor.submit(measure_write, frozen, WRITE_SIZE)
            time.sleep(2)
            if not IS_CONTROL:
                server.process.send_signal(signal.SIGTERM)
            time.sleep(1)
            large_write, small_write = executor.submit(measure_write, large, WRITE_SIZE), executor.submit(measure_write, small, 1 << 20)
            concurrent.futures.wait([large_write, small_write], FREEZE_SECONDS)
        if not IS_CONTROL:
            server.process.wait(60)
            server.start()
        log(f"write to the frozen volume: {frozen_write.result()}; write of 1 MiB to the other: {small_write.result()}")
        result, duration = large_write.result()
    return duration > MAX_SECONDS, f"write_to_other_volume={result} seconds={duration}"


run_script(main, timeout=FREEZE_SECONDS + 100)
