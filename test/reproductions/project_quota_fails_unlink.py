#!/usr/bin/env python3
# reproduction: bug=stops-5 set=6.12 expected='nelfs': {'ok': \d+, 'ENOSPC'
"""In an XFS project whose grace period has ended, unlink gives ENOSPC, which a local unlink does not.

The project has the directory that contains the tree and its state directory. The script removes files that are open, and then the
closed file that exceeds the soft limit. OPEN=0 closes all files first, and removes them with `rm -r`.
It needs CONFIG_XFS_QUOTA: use `scripts/with-kernel 6.12` if this kernel lacks it. CONTROL=1 sets a grace period of 7 days.
"""
import collections
import os
import time

from deployment import IS_CONTROL, log, run_command, run_script, try_call

KEEPS_FILES_OPEN = os.environ.get("OPEN", "1") == "1"
GRACE_SECONDS, PROJECT_ID, FILE_COUNT = 2, 42, 30 if KEEPS_FILES_OPEN else 100


def create_files(directory):
    os.mkdir(directory)
    return {path: os.open(path, os.O_RDONLY | os.O_CREAT) for path in (f"{directory}/file{index}" for index in range(FILE_COUNT))}


def close_files(descriptors_by_path):
    for descriptor in descriptors_by_path.values():
        os.close(descriptor)


def remove_files(paths):
    """Return the number of each result."""
    if KEEPS_FILES_OPEN:
        return dict(collections.Counter(try_call(os.unlink, path) or "ok" for path in paths))
    output = run_command("rm", "-r", os.path.dirname(next(iter(paths))), check=False).stdout
    return dict(collections.Counter(line.split(": ")[-1] for line in output.splitlines()))


def main(deployment):
    deployment.file_system, deployment.image_size = "xfs", 1 << 30
    (server,) = deployment.add_servers(1)

    def run_quota_command(command):
        return run_command("xfs_quota", "-x", "-c", command, server.disk).stdout

    server.unmount_disk()
    run_command("mount", "-o", "loop,nouuid,prjquota", server.image, server.disk)
    os.mkdir(server.disk + "/show")
    run_quota_command(f"project -s -p {server.disk}/show {PROJECT_ID}")
    run_quota_command(f"timer -p -b {7 * 86400 if IS_CONTROL else GRACE_SECONDS}")
    run_quota_command(f"limit -p bsoft=300m bhard=800m {PROJECT_ID}")
    deployment.run_admin("volume", "add", "data", server.get_location("show/data", creates=True))
    root = deployment.add_workstation().mountpoint + "/data"
    files = {"local": create_files(server.disk + "/show/local"), "nelfs": create_files(root + "/remote")}
    with open(root + "/render", "wb") as output:
        os.posix_fallocate(output.fileno(), 0, 400 << 20)
    if not KEEPS_FILES_OPEN:
        for descriptors in files.values():
            close_files(descriptors)
    time.sleep(GRACE_SECONDS + 5)
    log(run_quota_command("report -p -h").strip().splitlines()[-1])
    results = {name: remove_files(paths) for name, paths in files.items()}
    large_file_result = try_call(os.unlink, root + "/render") or "ok"
    if KEEPS_FILES_OPEN:
        for descriptors in files.values():
            close_files(descriptors)
    return results["local"] != results["nelfs"] or large_file_result != "ok", f"{results} unlink_of_closed_large_file={large_file_result}"


run_script(main, timeout=400)
