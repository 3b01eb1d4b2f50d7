#!/usr/bin/python3
# reproduction: bug=journal-47 set=long expected=exit_status_with_library=-11
"""Under `nelfs run`, stat with an invalid path pointer raises SIGSEGV, where the kernel gives EFAULT."""
import subprocess
import sys
import traceback

from harness import Cluster


PROGRAM = "import ctypes; print(ctypes.CDLL(None).stat(ctypes.c_void_p(8), ctypes.create_string_buffer(256)))"


def run_scenario():
    with Cluster(1) as cluster:
        statuses = [
            subprocess.run([*prefix, sys.executable, "-c", PROGRAM], capture_output=True, timeout=60).returncode
            for prefix in ([], [cluster.binary, "run", "--"])
        ]
    assert statuses[0] == 0, "the program fails without the library"
    return statuses[1] != 0, f"exit_status_with_library={statuses[1]}"


try:
    has_bug, result_line = run_scenario()
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
