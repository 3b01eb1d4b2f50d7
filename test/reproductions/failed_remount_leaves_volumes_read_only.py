#!/usr/bin/python3
# reproduction: bug=permissions-20 set=quick expected=pass
"""A `remount,ro` that fails with EBUSY leaves the volumes before the busy one read-only.

CONTROL=1 keeps the file open on the first volume, so that the remount fails before it changes any.
"""
import os
import subprocess
import sys
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1


def get_outcome(function):
    """Return the result of function, or the errno name of its OSError."""
    try:
        return function()
    except OSError as error:
        return format_error(error)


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


def main():
    with Cluster(1, 2) as cluster:
        os.symlink(cluster.binary, helper_path := cluster.local_directory + "/mount.nelfs")
        with open("/proc/self/mountinfo") as table:  # in the order of mounting
            volume_paths = [line.split()[4] for line in table if line.split()[4].startswith(cluster.directory + "/mnt/client0/")]
        with open(volume_paths[0 if IS_CONTROL else 1] + "/log", "w"):
            remount = subprocess.run(
                [helper_path, "nelfs:/", cluster.directory + "/mnt/client0", "-o", "remount,ro"], capture_output=True, text=True, timeout=60
            )
        if "busy" not in remount.stderr:
            raise RuntimeError(f"the remount exited with {remount.returncode}, expected EBUSY: {remount.stderr}")
        outcomes = [get_outcome(lambda: write_file(path + "/new")) or "ok" for path in volume_paths]
    return outcomes != ["ok", "ok"], f"remount_exit_status={remount.returncode} create_outcomes={outcomes}"


run_main(main)
