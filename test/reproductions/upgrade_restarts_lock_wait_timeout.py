#!/usr/bin/env python3
# reproduction: bug=handoffs-4 set=release expected=flock gave ETIMEDOUT after
"""handoffs-4, T1, U3: `nelfs upgrade` in the first seconds of an outage restarts the timeout of a blocked lock request.

The request starts 0.5 s before the server is paused, and the upgrade 5 s after that. CONTROL=1 makes no upgrade.
"""
import fcntl
import os
import signal
import time
import upgrade_from_release
from deployment import IS_CONTROL, try_call, wait_until

MAX_CALL_SECONDS, UPGRADE_DELAY_SECONDS = 30, 5


def wait_for_lock(worker, volume_path):
    descriptor, start = os.open(volume_path + "/lock", os.O_RDWR), time.monotonic()
    worker.shared[0] = 1
    worker.state["result"] = try_call(fcntl.flock, descriptor, fcntl.LOCK_EX)
    worker.state["seconds"] = time.monotonic() - start


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation, other, server = cluster.add_workstation(), cluster.add_workstation(), cluster.servers[0]

    def hold_lock(worker, volume_path):
        fcntl.flock(os.open(volume_path + "/lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        for _ in worker.iterate(0.1):
            pass

    wait_until(cluster.start_worker(hold_lock, other, "plain").get_count, "the lock is held")
    waiter = cluster.start_worker(wait_for_lock, workstation, "plain")
    wait_until(waiter.get_count, "the lock request starts")
    time.sleep(0.5)
    server.process.send_signal(signal.SIGSTOP)
    try:
        time.sleep(UPGRADE_DELAY_SECONDS)
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
        result = wait_until(waiter.poll_result, "the lock request has ended")
    finally:
        server.process.send_signal(signal.SIGCONT)
    return result["seconds"] > MAX_CALL_SECONDS, f"flock gave {result['result']} after {result['seconds']:.1f} s"


upgrade_from_release.run_reproduction(main)
