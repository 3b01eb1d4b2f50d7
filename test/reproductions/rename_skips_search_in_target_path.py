#!/usr/bin/env python3
# reproduction: bug=guesses-2 set=quick expected=pass
"""P4: rename needs no search permission before ".." in a relative target, if that starts with the source's final name."""
import os

from harness import compare_with_local_disk, format_error, set_user


def rename_through_private_directory(directory, _):
    os.makedirs(directory + "parent/private")
    os.chmod(directory + "parent/private", 0o700)
    set_user(1000)
    os.chdir(directory + "parent")
    try:
        os.rename(directory + "parent/private", "private/../moved")
    except OSError as error:
        return format_error(error)
    return "renamed"


compare_with_local_disk(rename_through_private_directory)
