#!/usr/bin/python3
# reproduction: bug=13-15 set=6.12 expected=nelfs=ENOMEM
"""Before Linux 7.3, a denied path to a mount inside a volume gives ENOMEM for EACCES."""
import os

from deployment import run_command, try_call
from harness import compare_with_local_disk

USER_ID = 5001


def stat_submount_in_private_directory(first, _):
    os.mkdir(first + "private", 0o700)
    os.mkdir(mountpoint := first + "private/scratch")
    run_command("mount", "-t", "tmpfs", "scratch", mountpoint)
    try:
        os.seteuid(USER_ID)
        return try_call(lambda: os.stat(mountpoint) and "ok")
    finally:
        os.seteuid(0)
        run_command("umount", mountpoint)


compare_with_local_disk(stat_submount_in_private_directory)
