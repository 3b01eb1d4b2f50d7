#!/usr/bin/env python3
# reproduction: bug=13-6c set=quick expected=pass
"""Recovery of a staged append whose stage file is missing clears `chattr +a` for good.

The server is killed while it executes a 200 MiB append to an append-only file, and the stage file in the state
directory is then lost (deleted here). CONTROL=1 keeps the stage file.
"""
import os
import signal
import subprocess
import sys

from deployment import IS_CONTROL, SetupError, run_command, run_script, try_call, wait_until, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    location, exported = server.get_location("logs", creates=True), server.disk + "/logs/audit.log"
    write_file(exported)
    run_command("chattr", "+a", exported)
    deployment.run_admin("volume", "add", "logs", location)
    path = deployment.add_workstation().mountpoint + "/logs/audit.log"
    writer = subprocess.Popen(
        [sys.executable, "-c", "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), b'x' * (200 << 20))", path]
    )
    wait_until(lambda: os.stat(exported).st_size > 0, "the append is being executed", interval=0)
    server.stop(signal.SIGKILL)
    stage_directory = server.disk + "/logs.nelfs/stages"
    if not (stages := os.listdir(stage_directory)):
        raise SetupError("the append had finished before the kill")
    for stage in [] if IS_CONTROL else stages:
        os.unlink(f"{stage_directory}/{stage}")
    server.start()
    writer.wait(60)
    flags = run_command("lsattr", exported).stdout.split()[0]
    return (
        "a" not in flags,
        f"after recovery the flags are {flags}, and truncating the file gives {try_call(os.truncate, path, 0) or 'success'}",
    )


run_script(main)
