#!/usr/bin/env python3
# reproduction: bug=operator-11 set=long expected=pass
"""R6, C2, C11: after "Restore an archive", a workstation that had a bind mount of the volume never mounts it again.

The workstation has a bind mount of the volume, as a container has. The administrator runs `volume remove` and
`volume add`. The bind mount is then unmounted. CONTROL=1 has no bind mount.
With ONLY_VOLUME=1 the mount has no other volume, and its process then exits with 0.
"""
import os
import time

from deployment import IS_CONTROL, read_file, run_command, run_script, try_call, write_file


def main(deployment):
    server, other = deployment.add_servers(2)
    deployment.run_admin("volume", "add", "renders", server.get_location("renders", creates=True))
    if os.environ.get("ONLY_VOLUME") != "1":
        deployment.run_admin("volume", "add", "home", server.get_location("home", creates=True))
    workstation, container = deployment.add_workstation(), deployment.directory + "/container"
    path = workstation.mountpoint + "/renders"
    write_file(path + "/frame", b"pixels")
    os.mkdir(container)
    if not IS_CONTROL:
        run_command("mount", "--bind", path, container)
    run_command("cp", "-a", server.disk + "/renders", other.disk + "/renders")
    deployment.run_admin("volume", "remove", "renders")
    time.sleep(2)
    deployment.run_admin("volume", "add", "renders", other.get_location("renders"))
    time.sleep(5)
    during = try_call(read_file, path + "/frame")
    if not IS_CONTROL:
        run_command("umount", container)
    time.sleep(5)
    after = try_call(read_file, path + "/frame")
    doctor = [line for line in workstation.run_nelfs("doctor", check=False).stdout.splitlines() if line.split()[1:2] == ["mount"]]
    return (during, after) != (b"pixels", b"pixels"), (
        f"reading the restored file gives {during!r} while the bind mount exists and {after!r} after it; "
        f"exit status of the mount process: {workstation.process.poll()}; doctor: {' '.join(' '.join(doctor).split())}"
    )


run_script(main)
