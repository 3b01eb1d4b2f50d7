#!/usr/bin/python3
# reproduction: bug=journal-25 set=long expected=nelfs=EPERM
"""linkat of a descriptor gives EPERM by a mode that another client has changed. It needs fs.protected_hardlinks = 1."""
import os
import sys

from deployment import read_file, try_call, write_file
from harness import compare_with_local_disk

USER_ID = 5001


def link_after_chmod(first, second):
    write_file(first + "file")
    os.chmod(first + "file", 0o4777)
    descriptors = os.open("/proc/self/fd", os.O_PATH)
    os.seteuid(USER_ID)
    descriptor = os.open(second + "file", os.O_RDONLY)
    os.seteuid(0)
    os.chmod(first + "file", 0o777)
    os.seteuid(USER_ID)
    return try_call(lambda: os.link(str(descriptor), second + "link", src_dir_fd=descriptors, follow_symlinks=True)) or "ok"


if read_file("/proc/sys/fs/protected_hardlinks") != b"1\n":
    print("set-up failed: fs.protected_hardlinks is not 1")
    sys.exit(2)
compare_with_local_disk(link_after_chmod)
