#!/usr/bin/python3
# reproduction: bug=faults-4 set=long expected=loaded=SIGBUS
"""With a round trip of 2.5 s, a page fault gives SIGBUS although read works. CONTROL=1 uses 0.5 s."""
import signal
import subprocess
import sys

from deployment import IS_CONTROL, read_file
from harness import Cluster, run_scenario_and_exit, write_file

PROGRAM = "import mmap, os, sys; print(mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 4, prot=mmap.PROT_READ)[:].decode())"


def run_scenario():
    with Cluster(1) as cluster:
        write_file(path := cluster.get_path(0, "file"), b"data")
        cluster.run_command("down")
        cluster.run_command("up", "--delay", "500ms" if IS_CONTROL else "2500ms")
        assert read_file(path) == b"data"
        result = subprocess.run([sys.executable, "-c", PROGRAM, path], capture_output=True, text=True, timeout=180)
    outcome = signal.Signals(-result.returncode).name if result.returncode < 0 else (result.stdout + result.stderr).strip()
    return outcome != "data", f"loaded={outcome}"


run_scenario_and_exit(run_scenario)
