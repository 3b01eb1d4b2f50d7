#!/usr/bin/python3
# reproduction: bug=disks-7 set=6.12 expected=pass
"""With the same XFS quota on both servers, one user above the limit keeps the standby from ever catching up.

It needs CONFIG_XFS_QUOTA: use `scripts/with-kernel 6.1` if this kernel lacks it. CONTROL=1 sets a limit above the user's usage.
"""
import os
import subprocess
import time

from deployment import IS_CONTROL, log, run_command, run_script, wait_until, write_file

USER_ID = 65534


def wait_for_sync(deployment, timeout):
    try:
        return deployment.run_admin("volume", "wait-sync", "data", check=False, timeout=timeout).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def main(deployment):
    deployment.file_system, deployment.image_size = "xfs", 512 << 20
    _, primary, standby = deployment.add_servers(3)
    for server in (primary, standby):
        server.stop()
        server.unmount_disk()
        run_command("mount", "-o", "loop,nouuid,uquota", server.image, server.disk)
        server.start()
    location = primary.get_location("data", creates=True)
    for index in range(2):
        write_file(f"{primary.disk}/data/{index}", os.urandom(5 << 20))
        os.chown(f"{primary.disk}/data/{index}", USER_ID, USER_ID)
    for server in (primary, standby):  # The administrator lowers the limit below the usage.
        run_command("xfs_quota", "-x", "-c", f"limit bhard={'30m' if IS_CONTROL else '3m'} {USER_ID}", server.disk)
    deployment.run_admin("volume", "add", "data", location, standby.get_location("data"))
    start = time.monotonic()
    wait_until(lambda: "quota exceeded" in standby.read_log() or wait_for_sync(deployment, 10), "the catch-up has ended", timeout=240)
    is_in_sync = wait_for_sync(deployment, 30)
    log(*[line[:400] for line in standby.read_log().splitlines() if "quota" in line][-1:])
    return not is_in_sync, f"is_in_sync={is_in_sync} after {time.monotonic() - start:.0f} s"


run_script(main, timeout=600)
