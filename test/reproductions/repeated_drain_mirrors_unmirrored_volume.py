#!/usr/bin/env python3
# reproduction: bug=replicas-7 set=long expected=pass
"""`server drain` is to be repeated after an interruption. For an unmirrored volume the repetition must complete the move.

With SPARE_COUNT=2 a second server offers a disk. CONTROL=1 makes no interruption.
"""
import os
import signal

from deployment import IS_CONTROL, run_script, wait_until


def list_replicas(deployment):
    return sorted(replica["server"] for replica in deployment.get_volume_status("assets")["replicas"])


def main(deployment):
    deployment.image_size = 4 << 30
    authority, outgoing, *spares = deployment.add_servers(2 + int(os.environ.get("SPARE_COUNT", 1)))
    deployment.run_admin("volume", "add", "assets", outgoing.get_location("assets", creates=True))
    for spare in spares:
        deployment.run_admin("disk", "add", f"{spare.name}:{spare.disk}")
    if not IS_CONTROL:
        command = authority.start_nelfs("server", "drain", outgoing.name)
        wait_until(lambda: len(list_replicas(deployment)) == 2, "the move has begun")
        command.send_signal(signal.SIGKILL)
        command.wait()
        deployment.run_admin("volume", "wait-sync")
    result = deployment.run_admin("server", "drain", outgoing.name, check=False)
    replicas = list_replicas(deployment)
    lines = [line for line in result.stdout.splitlines() if "stays on" in line]
    return result.returncode != 0 or len(replicas) != 1, f"the drain exited with {result.returncode}, replicas={replicas} {lines}"


run_script(main)
