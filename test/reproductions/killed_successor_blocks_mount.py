#!/usr/bin/env python3
# reproduction: bug=programs-1 set=long expected=pass
"""programs-1, U4, T1: if the new process of `nelfs upgrade` dies during its kernel probe, the mount stays suspended for ever.

Each attempt sends SIGKILL to the new process as soon as one of its threads waits for a FUSE reply.
CONTROL=1 sends SIGKILL as soon as the new process exists, which is before the probe. WAIT is the seconds to wait for `ls`.
"""
import contextlib
import glob
import os
import re
import signal
import subprocess
import time

from deployment import IS_CONTROL, read_file, run_command, run_script, wait_until

ATTEMPT_COUNT, WAIT_SECONDS = 60, int(os.environ.get("WAIT", 15))


def read_optional_file(path):
    with contextlib.suppress(OSError):
        return read_file(path).decode()
    return ""


def find_successor(mount_pid):
    for path in glob.glob(f"/proc/{mount_pid}/task/*/children"):
        for pid in read_optional_file(path).split():
            if "--take-over" in read_optional_file(f"/proc/{pid}/cmdline"):
                return int(pid)
    return None


def list_waiting_threads(pid):
    return [path for path in glob.glob(f"/proc/{pid}/task/*") if read_optional_file(path + "/wchan") == "request_wait_answer"]


def abort_connections(thread_directory, control_directory):
    """Abort the FUSE connections of the killed process, so that it can exit."""
    for number in re.findall(r"fuse_connection:\s*(\d+)", "".join(map(read_optional_file, glob.glob(thread_directory + "/fdinfo/*")))):
        with contextlib.suppress(OSError), open(f"{control_directory}/{number}/abort", "w") as abort_file:
            abort_file.write("1")


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    workstation = deployment.add_workstation()
    control_directory = deployment.directory + "/fusectl"
    os.mkdir(control_directory)
    run_command("mount", "-t", "fusectl", "none", control_directory)
    mount_pid, kill_count = workstation.process.pid, 0
    for _ in range(ATTEMPT_COUNT):
        upgrade, successor = workstation.start_nelfs("upgrade", workstation.mountpoint), None
        while upgrade.poll() is None:
            successor = successor or find_successor(mount_pid)
            if successor and (IS_CONTROL or list_waiting_threads(successor)):
                os.kill(successor, signal.SIGKILL)
                kill_count += 1
                break
        try:
            output, _ = upgrade.communicate(timeout=3)
        except subprocess.TimeoutExpired:
            listing = subprocess.Popen(["ls", workstation.mountpoint + "/projects"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(WAIT_SECONDS)
            is_blocked, threads = listing.poll() is None, list_waiting_threads(successor)
            for thread in threads:
                abort_connections(thread, control_directory)
            return is_blocked, (
                f"after SIGKILL number {kill_count}, the new process has {len(threads)} blocked thread, "
                f"and ls {'is still blocked' if is_blocked else 'has ended'} after {WAIT_SECONDS} s"
            )
        if match := re.search(r"process (\d+) took over", output):
            mount_pid = int(match[1])
        wait_until(lambda: os.listdir(workstation.mountpoint + "/projects") == [], "the mount serves", timeout=5)
    return False, f"the mount served after each of {kill_count} killed upgrades"


run_script(main)
