#!/usr/bin/python3
# reproduction: bug=journal-26 set=long expected=nelfs=.*'ok'
"""fstatat of "." and ".." succeeds from a descriptor of another user's directory with mode 0700."""
import os

from deployment import try_call
from harness import compare_with_local_disk, set_user

USER_ID = 5001


def stat_dots(first, second):
    os.mkdir(first + "private", 0o700)
    descriptor = os.open(second + "private", os.O_PATH)
    set_user(USER_ID)
    return [try_call(lambda: os.stat(name, dir_fd=descriptor) and "ok") for name in (".", "..")]


compare_with_local_disk(stat_dots)
