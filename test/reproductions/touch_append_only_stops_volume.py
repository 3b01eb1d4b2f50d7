#!/usr/bin/python3
# reproduction: bug=storage-1 set=long expected=pass
"""touch on an append-only (chattr +a) file stops the volume, and no restart recovers it.

FILE_SYSTEM selects ext4 or xfs. CONTROL=1 omits chattr +a.
"""
import contextlib
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

is_control = get_option("CONTROL", 0)
file_system = get_option("FILE_SYSTEM", "ext4")


def run_with_timeout(*arguments):
    return subprocess.run(["timeout", "-s", "KILL", "40", *arguments], capture_output=True, text=True)


def main():
    with Cluster(client_count=2, options=("--file-system", file_system), image_size=1 << 30) as cluster:
        # The file and its flag are created while the server is stopped, as in a tree that predates nelfs.
        cluster.send_signal("server0", signal.SIGTERM)
        while cluster.read_status("server0", "VmRSS"):
            time.sleep(0.05)
        export_path = cluster.directory + "/server0/disk/export/build.log"
        write_file(export_path, b"line 1\n")
        if not is_control:
            subprocess.run(["chattr", "+a", export_path], check=True)
        os.utime(export_path)  # raises if the local file system refuses the same call
        cluster.run_command("start", "server0")

        touch = run_with_timeout("touch", "-c", cluster.get_path(0, "build.log"))
        other = run_with_timeout("ls", cluster.get_path(1))
        with contextlib.suppress(ProcessLookupError):
            cluster.send_signal("server0", signal.SIGKILL)
        restart = cluster.run_command("start", "server0", check=False)
        time.sleep(3)
        after_restart = run_with_timeout("ls", cluster.get_path(1))
        print("\n".join(line for line in cluster.read_log("server0").splitlines() if "ERROR" in line or "not permitted" in line))
        print(
            f"{file_system}: touch exit={touch.returncode} {touch.stderr.strip()!r}; ls on another client exit={other.returncode}; "
            f"restart exit={restart.returncode}; ls after the restart exit={after_restart.returncode}"
        )
        return int(any(result.returncode for result in (touch, other, after_restart)))


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
