#!/usr/bin/python3
# reproduction: bug=13-11 set=long expected=local=EACCES nelfs=ok
"""A user can add an inotify watch to a directory without read permission, through its O_PATH descriptor."""
import ctypes
import errno
import os

from harness import compare_with_local_disk, set_user

USER_ID, IN_CREATE = 5001, 0x100
libc = ctypes.CDLL(None, use_errno=True)


def watch_unreadable_directory(first, second):
    os.mkdir(first + "searchable", 0o711)
    set_user(USER_ID)
    path = f"/proc/self/fd/{os.open(second + 'searchable', os.O_PATH)}"
    return "ok" if libc.inotify_add_watch(libc.inotify_init(), path.encode(), IN_CREATE) > 0 else errno.errorcode[ctypes.get_errno()]


compare_with_local_disk(watch_unreadable_directory)
