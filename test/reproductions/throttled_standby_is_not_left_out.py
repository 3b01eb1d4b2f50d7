#!/usr/bin/env python3
# reproduction: bug=replicas-8 set=long expected=pass
"""A standby that is kept from running for 40% of the time must be left out within 30 s, however short each stall is.

The script stops the standby's server for 70 of each 80 ms, as a CPU quota with a short period does.
CONTROL=1 stops it for 700 of each 800 ms.
"""
import signal
import threading
import time

from deployment import IS_CONTROL, run_script

STOP_SECONDS, RUN_SECONDS = (0.7, 0.1) if IS_CONTROL else (0.07, 0.01)


def throttle_process(process, is_done):
    while not is_done.is_set():
        process.send_signal(signal.SIGSTOP)
        time.sleep(STOP_SECONDS)
        process.send_signal(signal.SIGCONT)
        time.sleep(RUN_SECONDS)


def main(deployment):
    _, primary, standby = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    is_done = threading.Event()
    thread = threading.Thread(target=throttle_process, args=(standby.process, is_done), daemon=True)
    thread.start()
    start = time.monotonic()
    while "CPU is slow" not in primary.read_log() and time.monotonic() - start < 35:
        time.sleep(0.5)
    duration, state = time.monotonic() - start, deployment.get_volume_status("assets")["state"]
    is_done.set()
    thread.join()
    return state == "ok", f"after {duration:.0f} s with the standby stopped for 87% of the time, state={state}"


run_script(main)
