#!/usr/bin/env python3
# reproduction: bug=operator-10 set=long expected=pass
"""M26, B1: `volume remove-replica` removes the only in-sync replica if the roles change between its check and its map change.

By default the authority is slow (paused for a few seconds) while the command runs, and the primary crashes meanwhile.
The script then follows the remedy that `status` prints. CONTROL=1 leaves the crash out.
TRIGGER=race needs no fault: one administrator runs `volume switch` while another runs `volume remove-replica`.
"""
import os
import random
import shutil
import signal
import time

from deployment import IS_CONTROL, log, read_file, run_script, try_call, write_file


def race_administrators(deployment):
    admin, kept, removed = deployment.add_servers(3)
    for round_number in range(1, 41):
        name = f"volume{round_number}"
        deployment.run_admin("volume", "add", name, kept.get_location(name, creates=True), removed.get_location(name))
        deployment.run_admin("volume", "wait-sync", name)
        switch = admin.start_nelfs("volume", "switch", name)
        switch.wait() if IS_CONTROL else time.sleep(random.uniform(0.002, 0.014))
        removal = deployment.run_admin("volume", "remove-replica", name, removed.name, check=False)
        time.sleep(1.5)
        switch.kill()
        if removal.returncode == 0 and "may be stale" in str(deployment.get_volume_status(name)):
            time.sleep(5)
            status = deployment.get_volume_status(name)
            if status["state"] == "unavailable":
                return (
                    True,
                    f"in round {round_number} remove-replica exited with 0, and the volume is unavailable: {status['replicas'][0]['error']}",
                )
        deployment.run_admin("volume", "remove", name)
        for server in kept, removed:
            shutil.rmtree(f"{server.disk}/{name}.nelfs")
        if IS_CONTROL and round_number == 5:
            break
    return False, f"the volume was served after each of {round_number} rounds"


def main(deployment):
    if os.environ.get("TRIGGER") == "race":
        return race_administrators(deployment)
    authority, _, _, kept, removed = deployment.add_servers(5)
    deployment.run_admin("volume", "add", "assets", kept.get_location("assets", creates=True), removed.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/assets/frame"
    authority.process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    removal = authority.start_nelfs("volume", "remove-replica", "assets", removed.name)
    log(removal.stdout.readline().strip())
    if not IS_CONTROL:
        kept.stop(signal.SIGKILL)
    write_file(path, b"pixels")
    authority.process.send_signal(signal.SIGCONT)
    log("remove-replica:", removal.communicate()[0].strip())
    if not IS_CONTROL:
        kept.start()
    time.sleep(5)
    status = deployment.get_volume_status("assets")
    log("status:", status["state"], status["replicas"])
    if "accept-rollback" in status["replicas"][0].get("error", ""):
        log(
            "add-replica:",
            deployment.run_admin("volume", "add-replica", "assets", removed.get_location("assets"), check=False).stdout.strip(),
        )
        kept.stop()
        kept.run_nelfs("volume", "accept-rollback", "assets")
        kept.start()
    content = try_call(read_file, deployment.add_workstation().mountpoint + "/assets/frame")
    return status["state"] == "unavailable" or content != b"pixels", (
        f"with both servers running the volume is {status['state']}; after the printed remedy a file that was written and closed gives {content!r}"
    )


run_script(main, timeout=600)
