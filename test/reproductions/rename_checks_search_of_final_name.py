#!/usr/bin/env python3
# reproduction: bug=guesses-1 set=quick expected=pass
"""B6: rename gives EACCES if its target is a directory without search permission, whose name precedes ".." in the source's path."""
import os

from harness import compare_with_local_disk, format_error, set_user

CALLS = [(os.rename, "lib/../old", "backup/lib"), (os.rmdir, "lib/../backup/lib"), (os.mkdir, "lib/../backup/lib")]


def change_unsearchable_directories(directory, _):
    set_user(1000)
    results = {}
    for function, *paths in CALLS:
        parent = directory + function.__name__
        for name in "lib", "old", "backup/lib":
            os.makedirs(f"{parent}/{name}")
        os.chmod(f"{parent}/backup/lib", 0o600)
        try:
            results[function.__name__] = function(*(f"{parent}/{path}" for path in paths))
        except OSError as error:
            results[function.__name__] = format_error(error)
    return results


compare_with_local_disk(change_unsearchable_directories)
