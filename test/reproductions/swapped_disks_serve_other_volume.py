#!/usr/bin/env python3
# reproduction: bug=operator-14 set=long expected=pass
"""D21, D20, B5, B3: a server whose two disks are mounted at each other's paths serves each volume's files as the other's.

Each disk has its tree in a subdirectory named "export". After a restart the two disks are mounted the other way
round, as when device names change at a reboot. The mount stays connected and has seen each volume's log.
CONTROL=1 mounts the disks as before.
"""
import os

from deployment import IS_CONTROL, read_file, run_command, run_script, try_call, wait_until, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    images, disks = ([f"{server.directory}/{prefix}{number}" for number in (1, 2)] for prefix in ("image", "disk"))
    for name, image, disk in zip(("projects", "scratch"), images, disks):
        with open(image, "wb") as output:
            output.truncate(1 << 30)
        run_command("mkfs." + deployment.file_system, "-q", image)
        os.mkdir(disk)
        run_command("mount", "-o", "loop", image, disk)
        os.mkdir(disk + "/export")
        deployment.run_admin("volume", "add", name, f"{server.name}:{disk}/export")
    mountpoint = deployment.add_workstation().mountpoint
    write_file(mountpoint + "/projects/scene", b"a year of work")
    write_file(mountpoint + "/scratch/cache", b"disposable")

    def restart_with(ordered_images):
        server.stop()
        for disk in disks:
            run_command("umount", disk)
        for image, disk in zip(ordered_images, disks):
            run_command("mount", "-o", "loop", image, disk)
        server.start()

    restart_with(images if IS_CONTROL else images[::-1])
    listing = try_call(os.listdir, mountpoint + "/projects")
    run_command("find", mountpoint + "/scratch", "-mindepth", "1", "-delete", check=False)  # The nightly cleaning of scratch.
    codes = [deployment.run_admin(command, check=False).returncode for command in ("status", "doctor")]
    restart_with(images)
    content = wait_until(
        lambda: (result := try_call(read_file, mountpoint + "/projects/scene")) != "ETIMEDOUT" and result, "projects answers"
    )
    return listing == ["cache"] or content != b"a year of work", (
        f"/projects lists {listing}; status and doctor exit with {codes}; after /scratch was cleaned and the disks were put back, projects/scene is {content!r}"
    )


run_script(main)
