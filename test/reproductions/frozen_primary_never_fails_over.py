#!/usr/bin/python3
# reproduction: bug=links-2 set=long expected=pass
"""links-2: a primary with a frozen disk does not fail over if its calls block before their log write.

OPERATION is the only call during the freeze: create, rename, mkdir, unlink, append or chmod.
"""
import os
import time

from deployment import run_script
from harness import format_error, get_option, write_file

OPERATION = get_option("OPERATION", "rename")


def main(deployment):
    first, second, _ = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", first.get_location("assets", creates=True), second.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/assets/file"
    write_file(path, b"data")
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    calls = {
        "create": lambda: os.open(path + "-new", os.O_CREAT | os.O_WRONLY),
        "rename": lambda: os.rename(path, path + "-new"),
        "mkdir": lambda: os.mkdir(path + "-new"),
        "unlink": lambda: os.unlink(path),
        "append": lambda: os.write(descriptor, b"more"),
        "chmod": lambda: os.chmod(path, 0o600),
    }
    os.write(descriptor, b"more")
    time.sleep(get_option("IDLE_SECONDS", 12))  # the records that follow the last change would cause a failover
    with first.prepare_freeze() as freeze:
        freeze()
        start, result = time.monotonic(), "ok"
        try:
            calls[OPERATION]()
        except OSError as error:
            result = format_error(error)
        seconds = time.monotonic() - start
    return result != "ok", f"{OPERATION}={result} seconds={seconds:.1f}"


run_script(main)
