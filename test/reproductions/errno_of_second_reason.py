#!/usr/bin/python3
# reproduction: bug=journal-49 set=long expected=nelfs=\['EISDIR', 'ENOTDIR'\]
"""unlink of a directory and rmdir of a file, both without write permission, give the errno of the type for EACCES."""
import os

from deployment import try_call
from harness import compare_with_local_disk, set_user, write_file

USER_ID = 5001


def remove_with_wrong_type(first, second):
    os.mkdir(first + "parent", 0o755)
    os.mkdir(first + "parent/directory")
    write_file(first + "parent/file")
    set_user(USER_ID)
    return [try_call(os.unlink, second + "parent/directory"), try_call(os.rmdir, second + "parent/file")]


compare_with_local_disk(remove_with_wrong_type)
