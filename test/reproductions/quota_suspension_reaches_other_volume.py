#!/usr/bin/env python3
# reproduction: bug=restores-6 set=6.1 expected=pass
"""While a standby catches up, users of another volume on its XFS disk can write beyond their hard quota.

The catch-up copies the files of a user who is above the limit, for which it turns off the file system's quotas.
It needs CONFIG_XFS_QUOTA: use `scripts/with-kernel 6.1` if this kernel lacks it.
CONTROL=1 gives that user a limit above the usage.
"""
import mmap
import os

from deployment import IS_CONTROL, log, run_command, run_script, try_call, wait_until, write_file

COPIED_USER_ID, WRITING_USER_ID, LIMIT_SIZE = 65534, 1, 1 << 20


def append_forever(path, refusal_counts):
    os.setgroups([])
    os.setgid(WRITING_USER_ID)
    os.setuid(WRITING_USER_ID)
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    while True:
        refusal_counts[0] += try_call(os.write, descriptor, b"x" * (128 << 10)) == "EDQUOT"


def main(deployment):
    deployment.file_system, deployment.image_size = "xfs", 1 << 30
    _, primary, standby = deployment.add_servers(3)
    standby.stop()
    standby.unmount_disk()
    run_command("mount", "-o", "loop,nouuid,uquota", standby.image, standby.disk)
    standby.start()
    location = primary.get_location("data", creates=True)
    for index in range(4):
        write_file(f"{primary.disk}/data/{index}", os.urandom(5 << 20))
        os.chown(f"{primary.disk}/data/{index}", COPIED_USER_ID, COPIED_USER_ID)
    run_command("xfs_quota", "-x", "-c", f"limit bhard={'100m' if IS_CONTROL else '3m'} {COPIED_USER_ID}", standby.disk)
    run_command("xfs_quota", "-x", "-c", f"limit bhard={LIMIT_SIZE} {WRITING_USER_ID}", standby.disk)
    deployment.run_admin("volume", "add", "other", standby.get_location("other", creates=True))
    path = deployment.add_workstation().mountpoint + "/other/log"
    refusal_counts = memoryview(mmap.mmap(-1, 8)).cast("q")
    if (pid := os.fork()) == 0:
        try:
            append_forever(path, refusal_counts)
        finally:
            os._exit(0)
    wait_until(lambda: refusal_counts[0] > 10, "the writer has reached its quota")
    log("size at the quota:", os.stat(path).st_size)
    deployment.run_admin("volume", "add", "data", location, standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync", "data", timeout=300)
    os.kill(pid, 9)
    size = os.stat(path).st_size
    return size > LIMIT_SIZE, f"hard_limit={LIMIT_SIZE} file_size={size} refusal_count={refusal_counts[0]}"


run_script(main, timeout=600)
