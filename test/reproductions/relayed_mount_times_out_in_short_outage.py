#!/usr/bin/env python3
# reproduction: bug=replicas-5 set=long expected=pass
"""T4: an outage of 20 s must only delay calls, also on a mount that reaches its server through a relay.

The mounts run with a distinct gid, by which nftables tells their sockets from the servers'. Each mount chooses random
pauses between its searches for a relay, so there are several. CONTROL=1 omits the partition.
"""
import concurrent.futures
import os
import signal
import time

from deployment import IS_CONTROL, read_file, run_command, run_script, try_call, write_file

MOUNT_GID, MOUNT_COUNT, OUTAGE_SECONDS = 4242, 8, 20


def main(deployment):
    _, server, _ = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", server.get_location("assets", creates=True))
    os.setgid(MOUNT_GID)
    paths = [deployment.add_workstation().mountpoint + "/assets/file" for _ in range(MOUNT_COUNT)]
    os.setgid(0)
    write_file(paths[0], b"data")
    if not IS_CONTROL:
        address = server.address.split(":")[0]
        rule = f"type filter hook output priority 0; meta skgid {MOUNT_GID} ip daddr {address} meta l4proto tcp reject with tcp reset;"
        run_command("nft", "-f", "-", input="table ip partition {\nchain output {\n" + rule + "\n}\n}\n")
    with concurrent.futures.ThreadPoolExecutor(MOUNT_COUNT) as pool:
        list(pool.map(read_file, paths))
        start = time.monotonic()
        server.stop(signal.SIGKILL)
        reads = [pool.submit(try_call, read_file, path) for path in paths]
        time.sleep(OUTAGE_SECONDS)
        server.start()
        outage_seconds = time.monotonic() - start
        errors = [read.result() for read in reads if read.result() != b"data"]
    return bool(errors), f"after an outage of {outage_seconds:.1f} s, {len(errors)} of {MOUNT_COUNT} reads failed: {errors}"


run_script(main)
