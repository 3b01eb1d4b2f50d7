#!/usr/bin/env python3
# reproduction: bug=upgrade-5 set=release expected=pass
"""A mount with one dirty mapped page is killed, and its watchdog 50 ms later. The packaged unit has KillMode=mixed,
with which systemd sends SIGKILL to the rest of the cgroup once the main process has died. Then the mount is started again.

CONTROL=1 leaves the watchdog alive. USE_RELEASE=1 runs the release. DELAY_SECONDS is the time between the two signals.
"""
import mmap
import os
import signal
import subprocess
import time
import upgrade_from_release
from deployment import IS_CONTROL, log, read_file, run_command, try_call, wait_until


def store_and_call(worker, volume_path):
    descriptor = os.open(volume_path + "/mapped", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 4096)
    mapping = mmap.mmap(descriptor, 4096)
    mapping[0] = 1
    for _ in worker.iterate(0.01):
        pass
    worker.state["errno"] = try_call(lambda: os.fstat(descriptor) and "success")


def main(cluster):
    cluster.binary = cluster.old_binary if os.environ.get("USE_RELEASE") == "1" else cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation = cluster.add_workstation()
    device = os.stat(workstation.mountpoint + "/plain").st_dev
    os.mkdir(connections := cluster.directory + "/connections")
    run_command("mount", "-t", "fusectl", "fusectl", connections)
    abort_descriptor = os.open(
        f"{connections}/{os.major(device) << 20 | os.minor(device)}/abort", os.O_WRONLY
    )  # of this script's own mount
    try:
        worker = cluster.start_worker(store_and_call, workstation, "plain")
        wait_until(worker.get_count, "the page is dirty")
        [watchdog] = [
            pid for pid in upgrade_from_release.list_own_processes() if "mount-watchdog" in str(try_call(read_file, f"/proc/{pid}/cmdline"))
        ]
        workstation.stop(signal.SIGKILL)
        time.sleep(float(os.environ.get("DELAY_SECONDS", 0.05)))
        if not IS_CONTROL:
            try_call(os.kill, watchdog, signal.SIGKILL)
        time.sleep(1)  # RestartSec
        worker.shared[8] = 1
        ready_count = workstation.read_log().count("msg=ready")
        with open(workstation.log_path, "ab") as output:
            successor = subprocess.Popen([cluster.binary, "mount"], env=workstation.environment, stdout=output, stderr=output)

        def is_ready():
            return workstation.read_log().count("msg=ready") > ready_count

        deadline = time.monotonic() + 40
        while time.monotonic() < deadline and not (worker.poll_result() and is_ready()):
            time.sleep(0.1)
        log(workstation.read_log()[-400:])
        call = worker.result.get("errno", worker.result) if worker.result else "still blocked after 40 s"
        mount_state = (
            "ready" if is_ready() else "not ready after 40 s" if successor.poll() is None else f"exited with {successor.returncode}"
        )
        return call != "ENOTCONN" or mount_state != "ready", f"fstat on the dead mount: {call}; the next mount: {mount_state}"
    finally:
        try_call(os.write, abort_descriptor, b"1")


upgrade_from_release.run_reproduction(main)
