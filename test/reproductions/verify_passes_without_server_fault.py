#!/usr/bin/env python3
# reproduction: bug=operator-22 set=long expected=pass
"""O15: `verify` reports P1, P2 and P5 as ok, not untested, after one slow call and no server fault.

One mount process is paused for 0.7 s, as on a loaded workstation. CONTROL=1 leaves that out.
"""
import signal
import time

from deployment import IS_CONTROL, run_script


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    first, second = deployment.add_workstation(), deployment.add_workstation()
    process = first.start_nelfs("verify", first.mountpoint + "/projects", second.mountpoint + "/projects", "--duration", "3s")
    next(line for line in process.stdout if "running the workload" in line)
    time.sleep(0.5)
    if not IS_CONTROL:
        second.process.send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        second.process.send_signal(signal.SIGCONT)
    verdicts = {fields[1]: fields[0] for line in process.stdout if len(fields := line.split()) > 1 and fields[1] in ("P1", "P2", "P5")}
    return "ok" in verdicts.values(), f"with no server fault, verify reports {verdicts}"


run_script(main)
