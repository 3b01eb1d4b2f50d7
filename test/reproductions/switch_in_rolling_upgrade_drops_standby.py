#!/usr/bin/env python3
# reproduction: bug=upgrade-4 set=release expected=pass
"""docs/guide/mirroring.md: restart one server at a time with wait-sync; "roles do not move back by themselves; use volume switch".
After the first server, that switch succeeds and leaves the volume on one copy, and wait-sync does not return.

CONTROL=1 uses the new binary throughout.
"""
import subprocess
import upgrade_from_release
from deployment import log


def main(cluster):
    cluster.create_volumes({"mirrored": [0, 1]})
    cluster.binary = cluster.new_binary
    cluster.servers[0].stop()
    cluster.servers[0].start()
    cluster.wait_for_sync()
    switch = cluster.run_admin("volume", "switch", "mirrored", "store1", check=False)
    log(switch.stdout.strip())
    try:
        cluster.run_admin("volume", "wait-sync", timeout=20)
    except subprocess.TimeoutExpired as error:
        return True, f"volume switch exited with {switch.returncode}; wait-sync after 20 s: {error.output.decode().splitlines()[-1]}"
    return False, f"volume switch exited with {switch.returncode}, and the pair is in sync"


upgrade_from_release.run_reproduction(main)
