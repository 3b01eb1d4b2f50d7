#!/usr/bin/env python3
# reproduction: bug=operator-19 set=long expected=pass
"""M1, M15, D4: after a standby is moved to another directory of its server, the next switch stalls a mount and drops its appends.

"Move a standby" of docs/guide/mirroring.md (remove-replica, add-replica) restarts the epochs at 1. A mount that sees only the
second of the two maps keeps its old minimum epoch. Here the mount is paused during the two commands; with 4,000
workstations a map takes 9 s to spread. Later, with no fault, `volume switch` runs while a program appends.
CONTROL=1 does not pause the mount. FAULT=pause pauses the primary in place of the switch.
"""
import multiprocessing
import os
import signal
import time

from deployment import IS_CONTROL, log, run_script, try_call, write_file


def append_records(path, returned_size, longest_call, is_stopping):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    while not is_stopping.value:
        start = time.monotonic()
        result = try_call(os.write, descriptor, b"x")
        longest_call.value = max(longest_call.value, time.monotonic() - start)
        if result != 1:
            log("write gave", result)
            os._exit(1)
        returned_size.value += 1


def main(deployment):
    *_, primary, standby = deployment.add_servers(5)
    deployment.run_admin("volume", "add", "logs", primary.get_location("logs", creates=True), standby.get_location("logs"))
    deployment.run_admin("volume", "wait-sync")
    workstation = deployment.add_workstation()
    for _ in range(2):  # As after one round of upgrades.
        deployment.run_admin("volume", "switch", "logs")
    write_file(workstation.mountpoint + "/logs/job.log")
    deployment.run_admin("host", "grant-root", deployment.add_workstation().name)
    time.sleep(1)

    if not IS_CONTROL:
        workstation.process.send_signal(signal.SIGSTOP)
        deployment.run_admin("host", "deny-root", "ws2")  # Any earlier change answers the mount's pending poll.
    deployment.run_admin("volume", "remove-replica", "logs", standby.name)
    time.sleep(2)
    deployment.run_admin("volume", "add-replica", "logs", standby.get_location("logs2"))
    workstation.process.send_signal(signal.SIGCONT)
    deployment.run_admin("volume", "wait-sync")
    time.sleep(3)

    returned_size, longest_call, is_stopping = (
        multiprocessing.RawValue("q", 0),
        multiprocessing.RawValue("d", 0),
        multiprocessing.RawValue("b", 0),
    )
    writer = multiprocessing.Process(
        target=append_records, args=(workstation.mountpoint + "/logs/job.log", returned_size, longest_call, is_stopping)
    )
    writer.start()
    time.sleep(1)
    if os.environ.get("FAULT") == "pause":
        primary.process.send_signal(signal.SIGSTOP)
    else:
        deployment.run_admin("volume", "switch", "logs")
    time.sleep(1)
    is_stopping.value = 1
    writer.join()
    stored_size = os.stat(deployment.workstations[1].mountpoint + "/logs/job.log").st_size
    return longest_call.value > 8 or stored_size < returned_size.value, (
        f"the longest write took {longest_call.value:.1f} s; {returned_size.value} appends returned, and the file has {stored_size}"
    )


run_script(main)
