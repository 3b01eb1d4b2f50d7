#!/usr/bin/env python3
# reproduction: bug=operator-18 set=long expected=pass
"""D4, D13, M2, U7: a clean stop of a mirrored primary drops acknowledged appends if their client then pauses for 10 s.

A program appends to a log. The primary gets SIGTERM, as for an upgrade, and the mount process is paused for 10 s
as soon as the server logs that it is stopping. No server crashes. CONTROL=1 uses an unmirrored volume, and starts
its server again at once.
"""
import multiprocessing
import os
import signal
import time

from deployment import IS_CONTROL, read_file, run_script, try_call, wait_until

RECORD = b"x" * 99 + b"\n"


def append_records(path, returned_count, is_stopping):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    while not is_stopping.value and try_call(os.write, descriptor, RECORD) == len(RECORD):
        returned_count.value += 1
    os._exit(0 if is_stopping.value else 1)


def main(deployment):
    *_, primary, standby = deployment.add_servers(3)
    deployment.run_admin(
        "volume", "add", "logs", primary.get_location("logs", creates=True), *([] if IS_CONTROL else [standby.get_location("logs")])
    )
    deployment.run_admin("volume", "wait-sync")
    workstation, reader = deployment.add_workstation(), deployment.add_workstation()
    returned_count, is_stopping = multiprocessing.RawValue("q", 0), multiprocessing.RawValue("b", 0)
    writer = multiprocessing.Process(target=append_records, args=(workstation.mountpoint + "/logs/job.log", returned_count, is_stopping))
    writer.start()
    time.sleep(1)
    primary.process.send_signal(signal.SIGTERM)
    wait_until(lambda: "msg=stopping" in primary.read_log(), "the primary is stopping", interval=0)
    time.sleep(0.002)
    workstation.process.send_signal(signal.SIGSTOP)
    primary.process.wait(30)
    primary.start()
    time.sleep(10)
    workstation.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    is_stopping.value = 1
    writer.join()
    stored_count = len(read_file(reader.mountpoint + "/logs/job.log")) // len(RECORD)
    return stored_count < returned_count.value, (
        f"{returned_count.value} appends returned, and the file has {stored_count}; the writer {'got an error' if writer.exitcode else 'got no error'}"
    )


run_script(main)
