#!/usr/bin/python3
# reproduction: bug=callers-8 set=long expected=pass
"""A symlink outside the volume has ".." after a private directory whose name the path repeats, and needs no search permission."""
import os
import tempfile

from deployment import try_call, write_file
from harness import WORK_DIRECTORY, compare_with_local_disk

USER_ID = 5001


def truncate_through_symlink(first, second):
    os.mkdir(first + "data", 0o755)
    os.mkdir(first + "data/data", 0o700)
    write_file(first + "data/file", b"data")
    with tempfile.TemporaryDirectory(dir=WORK_DIRECTORY) as outside:
        os.chmod(outside, 0o755)
        os.mkdir(outside + "/data", 0o755)
        os.symlink(second + "data/data/../file", outside + "/data/data")
        os.seteuid(USER_ID)
        result = try_call(os.truncate, outside + "/data/data", 0) or "ok"
        os.seteuid(0)
    return result


compare_with_local_disk(truncate_through_symlink)
