#!/usr/bin/env python3
# reproduction: bug=checks-12 set=long expected=pass
"""A job must end as it does without --profile: it keeps its ignored signals, and its exit status if the summary has no reader."""
import os
import subprocess

from deployment import run_script


def get_exit_statuses(command):
    ignoring = subprocess.run(["sh", "-c", 'trap "" USR1; exec "$@" -- sh -c "kill -USR1 \\$\\$"', "sh", *command], capture_output=True)
    read_end, write_end = os.pipe()
    os.close(read_end)
    return [ignoring.returncode, subprocess.run([*command, "--", "true"], stderr=write_end).returncode]


def main(deployment):
    assert get_exit_statuses([deployment.binary, "run"]) == [0, 0], "it differs without --profile too"
    statuses = get_exit_statuses([deployment.binary, "run", "--profile"])
    return any(statuses), f"exit_statuses={statuses}"


run_script(main)
