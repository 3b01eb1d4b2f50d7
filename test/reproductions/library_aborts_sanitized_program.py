#!/usr/bin/python3
# reproduction: bug=differences-2 set=long expected=ASan runtime does not come first
"""Under `nelfs run`, a program with AddressSanitizer aborts if its caller replaces ASAN_OPTIONS. CONTROL=1 keeps that variable."""
import os
import sys
import tempfile

from deployment import IS_CONTROL, run_command
from harness import run_scenario_and_exit


def run_scenario():
    with tempfile.TemporaryDirectory() as directory:
        run_command("gcc", "-fsanitize=address", "-o", directory + "/program", "-xc", "-", input="int main(void) { return 0; }")
        settings = [] if IS_CONTROL else ["ASAN_OPTIONS=detect_leaks=0"]
        result = run_command(os.path.abspath(sys.argv[1]), "run", "--", "env", *settings, directory + "/program", check=False)
    return result.returncode != 0, f"exit_status={result.returncode} output={result.stdout[:100]!r}"


run_scenario_and_exit(run_scenario)
