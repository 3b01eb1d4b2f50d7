#!/usr/bin/python3
# reproduction: bug=client-2 set=quick expected=pass
"""Under `nelfs run`, create, mkdir, unlink and rename give ELOOP after another client has replaced a directory by a symlink.

Client 1 runs `mv build build.real; ln -s build.real build`. Client 0 then changes names in build/objects.
CONTROL=1 runs the calls without the library.
"""
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1
CALLS = {
    "create": "open(directory + '/new', 'w').close()",
    "mkdir": "os.mkdir(directory + '/new')",
    "unlink": "os.unlink(directory + '/old')",
    "rename": "os.rename(directory + '/old', directory + '/new')",
}
PROGRAM = """
import errno, os, sys
directory = sys.argv[1]
for attempt in range(3):
    try:
        {call}
        print("ok", end="")
        break
    except OSError as error:
        print(errno.errorcode[error.errno], end=",")
"""


def main():
    outcomes = {}
    with Cluster(2) as cluster:
        prefix = [] if IS_CONTROL else [cluster.binary, "run", "--"]
        for name, call in CALLS.items():
            os.makedirs(directory := cluster.get_path(0, f"{name}/build/objects"))
            write_file(directory + "/old")
            os.rename(cluster.get_path(1, f"{name}/build"), cluster.get_path(1, f"{name}/build.real"))
            os.symlink("build.real", cluster.get_path(1, f"{name}/build"))
            command = [*prefix, sys.executable, "-c", PROGRAM.format(call=call), directory]
            outcomes[name] = subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stdout
    return any(outcome != "ok" for outcome in outcomes.values()), f"outcomes={outcomes}"


def run_main(main):
    """Exit with 1 if main reports the bug, with 0 if not, and with 2 after an exception."""
    try:
        has_bug, result_line = main()
    except Exception as error:
        traceback.print_exc()
        print(f"setup_failed: {error!r}")
        sys.exit(2)
    print(result_line)
    sys.exit(int(has_bug))


run_main(main)
