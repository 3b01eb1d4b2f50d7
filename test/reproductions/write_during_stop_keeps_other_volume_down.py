#!/usr/bin/env python3
# reproduction: bug=writes-3 set=long expected=mkdir_on_other_volume=ETIMEDOUT
"""A large write that begins while a stop waits for an undo is undone after the server's other volume has closed, so calls there time out.

Freezes stand for slow undos. CONTROL=1 leaves the SIGTERM out. It takes about 40 s.
"""
import concurrent.futures
import os
import signal
import time

from deployment import IS_CONTROL, Server, run_script, try_call, wait_until

DATA = b"x" * (2 << 20)


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    second_disk = Server(deployment, "second-disk", 2)
    os.mkdir(home_directory := second_disk.disk + "/home")
    deployment.run_admin("volume", "add", "home", f"{server.name}:{home_directory}")
    mountpoint = deployment.add_workstation().mountpoint
    wait_until(lambda: all(os.path.ismount(f"{mountpoint}/{name}") for name in ("data", "home")), "the volumes are mounted")
    first, second = (os.open(f"{mountpoint}/{name}/file", os.O_WRONLY | os.O_CREAT) for name in ("data", "home"))
    for descriptor in first, second:
        os.write(descriptor, DATA)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with second_disk.prepare_freeze() as freeze_second:
            with server.prepare_freeze() as freeze_first:
                freeze_first()
                executor.submit(try_call, os.write, first, DATA)
                time.sleep(2)
                if not IS_CONTROL:
                    server.process.send_signal(signal.SIGTERM)
                time.sleep(3)
                freeze_second()
                executor.submit(try_call, os.write, second, DATA)
                time.sleep(2)
            time.sleep(3)
            result = try_call(os.mkdir, f"{mountpoint}/data/directory")
        if not IS_CONTROL:
            server.process.wait(60)
            server.start()
    return result is not None, f"mkdir_on_other_volume={result}"


run_script(main, timeout=150)
