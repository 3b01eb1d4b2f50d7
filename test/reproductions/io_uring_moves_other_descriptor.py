#!/usr/bin/python3
# reproduction: bug=callers-2 set=long expected=write=-95 new_descriptor_position=0
"""An io_uring write at offset -1 advances, and locks for 10 s, another open file that has reused its descriptor's number.

CONTROL=1 waits for the completion before the close.
"""
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option

CASES = ["reopen"]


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
