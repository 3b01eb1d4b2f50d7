#!/usr/bin/python3
# reproduction: bug=journal-45 set=long expected=nelfs=0o700
"""A write by root clears the setuid bit if another user has opened the descriptor."""
import os

from harness import compare_with_local_disk, write_file

USER_ID = 5001


def write_to_descriptor_of_user(first, second):
    write_file(first + "file")
    os.chown(first + "file", USER_ID, -1)
    os.chmod(first + "file", 0o4700)
    os.seteuid(USER_ID)
    descriptor = os.open(second + "file", os.O_WRONLY)
    os.seteuid(0)
    os.write(descriptor, b"data")
    return oct(os.fstat(descriptor).st_mode & 0o7777)


compare_with_local_disk(write_to_descriptor_of_user)
