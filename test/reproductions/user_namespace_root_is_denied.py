#!/usr/bin/python3
# reproduction: bug=differences-1 set=long expected=pass
"""Root in a user namespace cannot create a file in its own directory with mode 0555, as it can on a local disk."""
import os
import shutil
import subprocess
import sys
import traceback

from harness import Cluster


def get_exit_status(directory, *launcher):
    os.mkdir(directory, 0o555)
    os.chown(directory, 2001, 2001)
    command = ["unshare", "--map-root-user", *launcher, "sh", "-c", 'test -w "$0" && touch "$0/file"', directory]
    return subprocess.run(command, user=2001, group=2001, extra_groups=[], capture_output=True, timeout=60).returncode


def run_scenario():
    with Cluster(1, options=["--identity", "client"]) as cluster:
        assert get_exit_status(cluster.local_directory + "/own") == 0, "the local disk refuses it too"
        launcher = [shutil.copy(sys.argv[1], cluster.local_directory), "run", "--"]  # which the user can reach
        shutil.copy(os.path.dirname(sys.argv[1]) + "/libnelfs.so", cluster.local_directory)
        status = get_exit_status(cluster.get_path(0, "own")) or get_exit_status(cluster.get_path(0, "library"), *launcher)
    return status != 0, f"touch_exit_status={status}"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
