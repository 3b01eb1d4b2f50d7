#!/usr/bin/env python3
# reproduction: bug=operator-9 set=long expected=pass
"""M35, M9, M2, B1: `coordinator set` leaves a former etcd running, later mixes it with the current one, and a stale replica serves.

Before any volume is mirrored, the coordinators change from store1-3 to store4-6. Later one coordinator is
replaced by store1, one at a time and with wait-sync. store1 still belongs to the first etcd. Each server picks
one of the three coordinators at random; the script reorders the list until the primary has picked store1.
It follows the remedy that `status` prints. Then the standby stops, a file is written, the primary stops, and the standby returns.
CONTROL=1 leaves out the first `coordinator set`.
"""
import itertools
import signal
import time

from deployment import IS_CONTROL, log, read_file, run_script, try_call, write_file


def main(deployment):
    deployment.image_size = 1 << 30
    *_, primary, standby = deployment.add_servers(8)

    def set_coordinators(numbers):
        deployment.run_admin("coordinator", "set", *(f"store{number}" for number in numbers))
        deployment.run_admin("volume", "wait-sync", timeout=60)

    def get_error(server):
        return next(
            replica.get("error", "") for replica in deployment.get_volume_status("assets")["replicas"] if replica["server"] == server.name
        )

    if not IS_CONTROL:
        set_coordinators([1, 2, 3])
    set_coordinators([4, 5, 6])
    deployment.run_admin("volume", "add", "assets", primary.get_location("assets", creates=True), standby.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    for numbers in itertools.islice(itertools.cycle(itertools.permutations([1, 5, 6])), 2 if IS_CONTROL else 25):
        deployment.run_admin("coordinator", "set", *(f"store{number}" for number in numbers))
        time.sleep(2.5)
        if "force-primary" in (error := get_error(primary)) and not get_error(standby):
            log(f"status: assets on {primary.name}: {error}")
            deployment.run_admin("volume", "force-primary", "assets", primary.name)
            time.sleep(3)
            break
    else:
        deployment.run_admin("volume", "wait-sync", timeout=60)

    standby.stop(signal.SIGKILL)
    writer = deployment.add_workstation()
    write_file(writer.mountpoint + "/assets/frame", b"pixels")
    writer.stop()
    primary.stop(signal.SIGKILL)
    for _ in range(2 if IS_CONTROL else 6):  # Each start picks a coordinator again.
        standby.start()
        time.sleep(4)
        if deployment.get_volume_status("assets")["server"] == standby.name:
            content = try_call(read_file, deployment.add_workstation().mountpoint + "/assets/frame")
            return content != b"pixels", f"the stale standby serves; reading a file that was written and closed gives {content!r}"
        standby.stop()
    return False, "the stale standby waits for the primary"


run_script(main)
