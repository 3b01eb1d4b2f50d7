#!/usr/bin/python3
# reproduction: bug=refused-5 set=6.12 expected=nelfs=EBUSY
"""Up to Linux 6.18, RENAME_EXCHANGE of a directory that has a mount below it gives EBUSY."""
import ctypes
import errno
import os

from deployment import run_command
from harness import compare_with_local_disk

AT_FDCWD, RENAME_EXCHANGE = -100, 2
libc = ctypes.CDLL(None, use_errno=True)


def exchange_directories(first, _):
    os.makedirs(first + "source/scratch")
    os.mkdir(first + "target")
    run_command("mount", "-t", "tmpfs", "scratch", first + "source/scratch")
    has_failed = libc.renameat2(AT_FDCWD, (first + "source").encode(), AT_FDCWD, (first + "target").encode(), RENAME_EXCHANGE)
    result = errno.errorcode[ctypes.get_errno()] if has_failed else "ok"
    run_command("umount", first + ("source" if has_failed else "target") + "/scratch")
    return result


compare_with_local_disk(exchange_directories)
