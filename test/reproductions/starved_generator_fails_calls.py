#!/usr/bin/env python3
# reproduction: bug=loops-1 set=long expected=input/output.error|timed.out
"""Runs TestPauseStorm with 2,000 clients in one process, on two CPUs that the server and two busy processes share.
The test builds the server from this source tree, so the argument is not used. It takes about 3 minutes and several GiB."""
import os
import pathlib
import re
import subprocess
import sys
import tempfile

CPU_COUNT, CLIENT_COUNT = 2, 2000
PACKAGE_DIRECTORY = pathlib.Path(__file__).resolve().parent.parent / "scale"


def run_storm(test_binary):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CPU_COUNT])
    competitors = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(CPU_COUNT)]
    try:
        arguments = ["-test.run", "PauseStorm/connections_kept", "-full", "-clients", str(CLIENT_COUNT), "-rate", "500", "-files", "20000"]
        return subprocess.run([test_binary, *arguments], cwd=PACKAGE_DIRECTORY, capture_output=True, text=True, check=False)
    finally:
        for competitor in competitors:
            competitor.kill()
            competitor.wait()


def main():
    with tempfile.TemporaryDirectory() as directory:
        test_binary = f"{directory}/scale.test"
        subprocess.run(["go", "test", "-c", "-o", test_binary], cwd=PACKAGE_DIRECTORY, check=True)
        result = run_storm(test_binary)
    error = re.search(r"Received unexpected error:\s*(.*)", result.stdout)
    print(result.stdout[:4000])
    print(f"exit_code={result.returncode} first_error={error and error[1]}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    sys.exit(main())
