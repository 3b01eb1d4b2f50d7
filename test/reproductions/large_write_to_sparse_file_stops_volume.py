#!/usr/bin/python3
# reproduction: bug=disks-10 set=6.12 expected=pass
"""disks-10: on XFS, a write above 1 MiB into a sparse file that runs out of space stops the volume.

Each writer sets its file's size with ftruncate, and fills the file with large writes until one fails.
The files' owner has a quota, which needs CONFIG_XFS_QUOTA. QUOTA=0 fills the disk instead.
CONTROL=1 writes 1 MiB at a time.
"""
import os
import signal
import time

from deployment import IS_CONTROL, SetupError, log, run_command, run_script, try_call

USES_QUOTA, USER_ID = os.environ.get("QUOTA", "1") == "1", 65534
WRITER_COUNT, ROUND_COUNT = int(os.environ.get("WRITER_COUNT", 1)), int(os.environ.get("ROUND_COUNT", 3))
DATA = b"n" * (1 << 20 if IS_CONTROL else 4 << 20)


def write_until_full(path):
    for _ in range(ROUND_COUNT):
        descriptor = os.open(path, os.O_CREAT | os.O_TRUNC | os.O_WRONLY)
        os.fchown(descriptor, USER_ID, USER_ID)
        os.ftruncate(descriptor, 1 << 30)
        while try_call(os.write, descriptor, DATA) == len(DATA):
            pass
        try_call(os.close, descriptor)


def main(deployment):
    deployment.file_system, deployment.image_size = os.environ.get("FILE_SYSTEM", "xfs"), 512 << 20
    (server,) = deployment.add_servers(1)
    if USES_QUOTA:
        server.stop()
        server.unmount_disk()
        run_command("mount", "-o", "loop,nouuid,uquota", server.image, server.disk)
        run_command("xfs_quota", "-x", "-c", f"limit bhard=10m {USER_ID}", server.disk)
        server.start()
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    directory = deployment.add_workstation().mountpoint + "/data"
    pids = []
    for index in range(WRITER_COUNT):
        if (pid := os.fork()) == 0:
            try_call(write_until_full, f"{directory}/{index}")
            os._exit(0)
        pids.append(pid)
    while pids and "the volume has stopped" not in server.read_log():
        pids = [pid for pid in pids if os.waitpid(pid, os.WNOHANG)[0] == 0]
        time.sleep(0.1)
    has_stopped = "the volume has stopped" in server.read_log()
    server.stop(signal.SIGKILL)
    try:
        server.start()
    except SetupError:
        pass
    log(
        *[line[line.index("error=") :][:300] for line in server.read_log().splitlines() if "undo a write" in line and "error=" in line][-1:]
    )
    is_served = server.process.poll() is None and deployment.get_volume_status("data")["state"] == "ok"
    return has_stopped or not is_served, f"has_stopped={has_stopped}; is_served_after_restart={is_served}"


run_script(main)
