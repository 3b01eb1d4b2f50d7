#!/usr/bin/env python3
# reproduction: bug=operator-3 set=quick expected=pass
"""R3, R6, B5, C1: after a restore, a subdirectory mount silently shows an empty directory, until it is unmounted.

A workstation mounts nelfs:/projects/assets, as in the fstab and autofs examples of docs/guide/workstations.md. The
administrator follows "Restore a snapshot" of docs/guide/deployment.md, or "Restore an archive" with PROCEDURE=archive.
CONTROL=1 only restarts the server.
"""
import os
import time

from deployment import IS_CONTROL, SetupError, copy_sparse_file, read_file, run_command, run_script, try_call, wait_until, write_file


def main(deployment):
    server, other = deployment.add_servers(2)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    whole = deployment.add_workstation().mountpoint + "/projects/assets"
    os.mkdir(whole)
    for name in "abc":
        write_file(f"{whole}/{name}", b"texture")
    subdirectory = deployment.add_workstation("nelfs:/projects/assets").mountpoint
    if sorted(os.listdir(subdirectory)) != list("abc"):
        raise SetupError("the subdirectory mount does not list its files")

    snapshot = server.directory + "/snapshot.img"
    with server.prepare_freeze() as freeze:
        freeze()
        copy_sparse_file(server.image, snapshot)
    if IS_CONTROL:
        server.stop()
        server.start()
    elif os.environ.get("PROCEDURE") == "archive":
        run_command("cp", "-a", server.disk + "/projects", other.disk + "/projects")
        deployment.run_admin("volume", "remove", "projects")
        deployment.run_admin("volume", "add", "projects", other.get_location("projects"))
    else:
        server.stop()
        server.unmount_disk()
        os.rename(snapshot, server.image)
        server.mount_disk()
        server.run_nelfs("volume", "accept-rollback", "projects")
        server.start()
    wait_until(lambda: len(os.listdir(whole)) == 3, "the mount of the whole namespace lists the restored files")
    time.sleep(10)
    listing, content = try_call(lambda: sorted(os.listdir(subdirectory))), try_call(read_file, subdirectory + "/a")
    os.mkdir(copy := deployment.directory + "/copy")
    copy_status = run_command("cp", "-a", subdirectory + "/.", copy, check=False).returncode
    return listing == [] or content == "ENOENT", (
        f"10 s after the restore another mount lists {sorted(os.listdir(whole))}; the subdirectory mount lists {listing}, "
        f"reading a gives {content!r}, and cp -a exits with {copy_status} after copying {len(os.listdir(copy))} files"
    )


run_script(main)
