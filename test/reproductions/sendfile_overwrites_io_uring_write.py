#!/usr/bin/python3
# reproduction: bug=callers-1 set=quick expected=pass
"""sendfile, splice and copy_file_range use the stale position that a completed io_uring write has left.

They overwrite that write, and every call succeeds. CONTROL=1 writes the header with write(2).
"""
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option

CASES = ["sendfile", "splice", "copy_file_range"]


def run_cases(program, directory):
    results = [
        subprocess.run([program, directory, case, str(get_option("CONTROL", 0))], capture_output=True, text=True, timeout=60)
        for case in CASES
    ]
    if any(result.returncode not in (0, 1) for result in results):
        raise RuntimeError(f"{program} failed in {directory}: {results}")
    return any(result.returncode for result in results), [result.stdout.strip() for result in results]


def main():
    with Cluster(1) as cluster:
        program = cluster.local_directory + "/program"
        subprocess.run(["cc", "-w", "-o", program, os.path.dirname(os.path.abspath(__file__)) + "/io-uring-position-users.c"], check=True)
        has_local_failure, expected = run_cases(program, cluster.local_directory)
        if has_local_failure:
            raise RuntimeError(f"the local disk fails too: {expected}")
        has_bug, actual = run_cases(program, cluster.get_path(0))
    print(f"local={expected} nelfs={actual}")
    return int(has_bug)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
