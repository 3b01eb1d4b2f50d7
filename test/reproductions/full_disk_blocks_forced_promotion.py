#!/usr/bin/env python3
# reproduction: bug=restores-2 set=long expected=pass
"""On a full disk, `volume force-primary` and `volume accept-rollback` give ENOSPC, however often they are repeated.

COMMAND=force-primary (default) loses the primary while the standby is stale, and a client fills another volume on the
standby's disk. COMMAND=accept-rollback restores a snapshot of a full volume.
FILE_SYSTEM selects ext4 or xfs. CONTROL=1 leaves 8 MiB free.
"""
import os
import signal
import time

from deployment import IS_CONTROL, copy_sparse_file, log, read_file, run_script, try_call, write_file

COMMAND = os.environ.get("COMMAND", "force-primary")


def fill_volume(directory):
    write_file(directory + "/spare", b"s" * (8 << 20))
    descriptor, offset, step = os.open(directory + "/filler", os.O_CREAT | os.O_WRONLY), 0, 64 << 20
    while step >= 4096:
        if try_call(os.posix_fallocate, descriptor, offset, step) == "ENOSPC":
            step //= 2
        else:
            offset += step
    os.close(descriptor)
    for index in range(10000):
        if try_call(write_file, f"{directory}/{index}", b"x" * 4000):
            break
    if IS_CONTROL:
        os.unlink(directory + "/spare")
        time.sleep(2)


def main(deployment):
    deployment.image_size = 1 << 30
    _, primary, standby = deployment.add_servers(3)
    replicas = [standby.get_location("data")] if COMMAND == "force-primary" else []
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), *replicas)
    deployment.run_admin("volume", "add", "other", standby.get_location("other", creates=True))
    deployment.run_admin("volume", "wait-sync")
    directory = deployment.add_workstation().mountpoint + "/data"
    write_file(directory + "/version", b"old")
    if replicas:
        standby.stop()
        os.chmod(directory + "/version", 0o600)
        standby_arguments = ("volume", "force-primary", "data", standby.name, "--accept-data-loss")
        primary.stop(signal.SIGKILL)
        standby.start()
        time.sleep(5)
        fill_volume(os.path.dirname(directory) + "/other")
        results = [deployment.run_admin(*standby_arguments, check=False) for _ in range(3)]
    else:
        fill_volume(directory)
        with primary.prepare_freeze() as freeze:
            freeze()
            copy_sparse_file(primary.image, primary.image + ".snapshot")
        os.chmod(directory + "/version", 0o600)
        primary.stop()
        primary.unmount_disk()
        os.rename(primary.image + ".snapshot", primary.image)
        primary.mount_disk()
        results = [primary.run_nelfs("volume", "accept-rollback", "data", check=False) for _ in range(3)]
        primary.start()
    log(results[-1].stdout)
    time.sleep(3)
    answer, exit_codes = try_call(read_file, directory + "/version"), [result.returncode for result in results]
    return answer != b"old" or any(exit_codes), f"{deployment.file_system}: {COMMAND} exit_codes={exit_codes} read={answer!r}"


run_script(main)
