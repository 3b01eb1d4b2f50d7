#!/usr/bin/python3
# reproduction: bug=caches-4 set=long expected=nelfs=work$
"""getcwd keeps the old path after another client has moved the working directory below two separate unsearchable directories."""
import os
import time

from harness import compare_with_local_disk

USER_ID = 5001


def move_working_directory(first, second):
    os.mkdir(first + "work", 0o755)
    for name, mode in ("outer", 0o700), ("outer/open", 0o755), ("outer/open/inner", 0o700):
        os.mkdir(first + name, mode)
    os.seteuid(USER_ID)
    os.chdir(second + "work")
    os.seteuid(0)
    os.rename(first + "work", first + "outer/open/inner/work")
    time.sleep(3)
    return os.getcwd().removeprefix(second)


compare_with_local_disk(move_working_directory)
