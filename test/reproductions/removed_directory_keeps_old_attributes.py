#!/usr/bin/python3
# reproduction: bug=journal-43 set=long expected=nelfs=\['0o755', 'ENOENT'\]
"""The descriptor of a removed directory shows an old mode, and fchmod gives ENOENT."""
import os

from deployment import try_call
from harness import compare_with_local_disk


def use_removed_directory(first, second):
    os.mkdir(first + "directory", 0o755)
    descriptor = os.open(second + "directory", os.O_DIRECTORY)
    os.chmod(first + "directory", 0o700)
    os.rmdir(first + "directory")
    return [oct(os.fstat(descriptor).st_mode & 0o777), try_call(os.fchmod, descriptor, 0o777) or "ok"]


compare_with_local_disk(use_removed_directory)
