#!/usr/bin/python3
# reproduction: bug=disks-4 set=long expected=pass
"""disks-4: on a full XFS disk, one write above 1 MiB to a file with shared extents stops the volume, and it does not start again.

The tree is served in place, and has a copy that cp made; since coreutils 9.0 that is a reflink by default.
CONTROL=1 copies with --reflink=never. APPEND=1 appends instead of overwriting.
QUOTA=1 leaves the disk with free space, and puts the file's owner above a quota; it needs CONFIG_XFS_QUOTA (`scripts/with-kernel 6.12`).
"""
import os
import signal
import time

from deployment import IS_CONTROL, SetupError, log, run_command, run_script, try_call, write_file

ORIGINAL = b"o" * ((3 << 20) + 100)
USES_QUOTA, USER_ID = os.environ.get("QUOTA") == "1", 65534


def fill_disk(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    offset, step = 0, 64 << 20
    while step >= 4096:
        try:
            os.posix_fallocate(descriptor, offset, step)
            offset += step
        except OSError:
            step //= 2
    os.close(descriptor)


def main(deployment):
    deployment.file_system, deployment.image_size = "xfs", 512 << 20
    (server,) = deployment.add_servers(1)
    if USES_QUOTA:
        server.stop()
        server.unmount_disk()
        run_command("mount", "-o", "loop,nouuid,uquota", server.image, server.disk)
        server.start()
    location = server.get_location("data", creates=True)
    write_file(server.disk + "/data/original", ORIGINAL)
    run_command("cp", "--reflink=never" if IS_CONTROL else "--reflink=always", server.disk + "/data/original", server.disk + "/data/copy")
    os.chown(server.disk + "/data/copy", USER_ID, USER_ID)
    deployment.run_admin("volume", "add", "data", location)
    directory = deployment.add_workstation().mountpoint + "/data"
    if USES_QUOTA:
        run_command("xfs_quota", "-x", "-c", f"limit bhard=3m {USER_ID}", server.disk)
    else:
        fill_disk(directory + "/filler")
    server.stop()  # The log is then empty, as after any checkpoint, so recovery borrows no reserve.
    server.start()

    if (pid := os.fork()) == 0:  # The call blocks for 25 s if the volume stops.
        offset = len(ORIGINAL) if os.environ.get("APPEND") == "1" else 0
        log("the write gave", try_call(os.pwrite, os.open(directory + "/copy", os.O_WRONLY), b"n" * (2 << 20), offset))
        os._exit(0)
    time.sleep(10 if USES_QUOTA else 3)
    has_stopped = "the volume has stopped" in server.read_log()
    server.stop(signal.SIGKILL)
    try:
        server.start()
    except SetupError:
        pass
    errors = [line[line.index("error=") :][:300] for line in server.read_log().splitlines() if "undo a write" in line and "error=" in line]
    log(*errors[-1:])
    is_served = server.process.poll() is None and deployment.get_volume_status("data")["state"] == "ok"
    if is_served:
        os.waitpid(pid, 0)
    return has_stopped or not is_served, f"has_stopped={has_stopped}; is_served_after_restart={is_served}"


run_script(main)
