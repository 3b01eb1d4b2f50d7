#!/usr/bin/python3
# reproduction: bug=permissions-18 set=quick expected=pass
"""`nelfs run` resets ignored signals to their default, so a write that should give EFBIG kills the command.

The Go runtime installs its handlers before the exec. SIGPIPE, which systemd ignores for every service,
is affected too. CONTROL=1 sets LD_PRELOAD and NELFS_VOLUMES instead of using `nelfs run`.
"""
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option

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
        library_path = os.environ.get("NELFS_LIBRARY", os.path.dirname(cluster.binary) + "/libnelfs.so")
        launcher = (
            ["env", f"LD_PRELOAD={library_path}", "NELFS_VOLUMES=" + cluster.get_path(0).rstrip("/")]
            if IS_CONTROL
            else [cluster.binary, "run", "--"]
        )
        outcomes = []
        for prefix in [], launcher:

            def run(*command):
                return subprocess.run(
                    ["sh", "-c", 'trap "" XFSZ PIPE TERM; ulimit -c 0; ulimit -f 1; exec "$@"', "sh", *prefix, *command],
                    capture_output=True,
                    text=True,
                    timeout=60,
                )

            outcomes.append(
                (
                    run("dd", "if=/dev/zero", "of=" + cluster.get_path(0, "file"), "count=8").returncode,
                    run("grep", "SigIgn", "/proc/self/status").stdout.split()[1],
                )
            )
    return outcomes[0] != outcomes[1], f"(exit status of dd, SigIgn): plain={outcomes[0]} with_library={outcomes[1]}"


run_main(main)
