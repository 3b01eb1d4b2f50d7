#!/usr/bin/python3
# reproduction: bug=callers-8 set=quick expected=pass
"""chmod and truncate follow `data/link -> data/../file` without search permission for data/data.

The caller's own path has the name `data` too. CONTROL=1 gives the outer directory another name.
"""
import os
import sys
import traceback

from harness import Cluster, format_error, get_option, write_file

OUTER_NAME = "outer" if get_option("CONTROL", 0) == 1 else "data"


def get_outcome(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return format_error(error)
    return "ok"


def use_symlink(directory):
    os.chdir(directory)
    os.mkdir(OUTER_NAME, 0o755)
    os.mkdir(OUTER_NAME + "/data", 0o700)
    os.symlink("data/../file", link := OUTER_NAME + "/link")
    write_file(OUTER_NAME + "/file")
    os.chown(OUTER_NAME + "/file", 5001, 5001)
    os.setgroups([])
    os.setgid(5001)
    os.setuid(5001)
    return {"stat": get_outcome(os.stat, link), "chmod": get_outcome(os.chmod, link, 0o600), "truncate": get_outcome(os.truncate, link, 1)}


def main():
    with Cluster(1, options=["--identity", "client"]) as cluster:
        expected, actual = (
            cluster.wait_for_result(cluster.start_child(use_symlink, directory))
            for directory in (cluster.local_directory, cluster.get_path(0))
        )
    if None in (expected, actual):
        raise RuntimeError("a child process returned no result")
    print(f"local={expected} nelfs={actual}")
    return int(actual != expected)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
