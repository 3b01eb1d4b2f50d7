#!/usr/bin/python3
# reproduction: bug=permissions-21 set=quick expected=pass
"""Under `nelfs run`, access(W_OK) succeeds in a read-only bind mount after `umount --lazy`.

The mount process looks for restricting options only in its own mount table, which no longer lists
that mount. CONTROL=1 omits the lazy unmount.
"""
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1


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
    with Cluster(1) as cluster:
        write_file(cluster.get_path(0, "file"))
        os.mkdir(mountpoint := cluster.local_directory + "/read-only")
        subprocess.run(["mount", "-n", "--bind", "-o", "ro", cluster.get_path(0), mountpoint], check=True, timeout=30)
        descriptor = os.open(mountpoint, os.O_RDONLY)
        try:
            if not IS_CONTROL:
                subprocess.run(["umount", "-lcin", mountpoint], check=True, timeout=30)
            command = [sys.executable, "-c", f"import os; os.fchdir({descriptor}); print(os.access('file', os.W_OK))"]
            outcomes = [
                subprocess.run(
                    prefix + command, pass_fds=[descriptor], capture_output=True, text=True, check=True, timeout=60
                ).stdout.strip()
                for prefix in ([], [cluster.binary, "run", "--"])
            ]
        finally:
            os.close(descriptor)
            subprocess.run(["umount", "-lcin", mountpoint], capture_output=True, timeout=30)
    return outcomes[0] != outcomes[1], f"is_writable: plain={outcomes[0]} with_library={outcomes[1]}"


run_main(main)
