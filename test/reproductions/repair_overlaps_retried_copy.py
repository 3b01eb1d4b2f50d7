#!/usr/bin/env python3
# reproduction: bug=replicas-12 set=long expected=pass
"""Each server takes part in one copy of a repair at a time, also after that copy has been interrupted once.

A lost server had two replicas. Their primary restarts during the first copy, which takes a minute. CONTROL=1 omits the restart.
"""
import os
import signal
import time

from deployment import IS_CONTROL, run_script, wait_until, write_file

VOLUMES = ("assets", "projects")


def count_copies(deployment):
    return sum(replica["role"] == "catching-up" for name in VOLUMES for replica in deployment.get_volume_status(name)["replicas"])


def main(deployment):
    deployment.image_size = 4 << 30
    _, primary, lost = deployment.add_servers(3)
    deployment.server_settings = "catch_up_bytes_per_second = 1048576\n"
    (spare,) = deployment.add_servers(1)
    for name in VOLUMES:
        location = primary.get_location(name, creates=True)
        write_file(f"{primary.disk}/{name}/large", os.urandom(64 << 20))
        deployment.run_admin("volume", "add", name, location, lost.get_location(name))
        deployment.run_admin("volume", "set", name, "--repair-after", "5s")
    deployment.run_admin("volume", "wait-sync")
    deployment.run_admin("disk", "add", f"{spare.name}:{spare.disk}")
    lost.stop(signal.SIGKILL)
    wait_until(lambda: count_copies(deployment) > 0, "the first copy has begun", interval=0.5)
    if not IS_CONTROL:
        primary.stop()
        primary.start()
    deadline = time.monotonic() + 20
    while (copy_count := count_copies(deployment)) < 2 and time.monotonic() < deadline:
        time.sleep(0.5)
    return copy_count > 1, f"from {primary.name} to {spare.name}, copy_count={copy_count}"


run_script(main)
