#!/usr/bin/env python3
# reproduction: bug=upgrade-1 set=release expected=pass
"""The new package is installed on a server that also has a mount. Its postinstall runs `nelfs upgrade`, which moves the
mount to the new binary while the servers still run the release, and they refuse it.

CONTROL=1 restarts the server with the new binary before `nelfs upgrade`. OUTAGE_SECONDS (default 70) is the time until
the operator restarts the server; above the lease of 60 s, the mount's locks and unlinked files are lost too.
"""
import fcntl
import os
import time
import upgrade_from_release
from deployment import IS_CONTROL, Workstation, log, try_call


def main(cluster):
    cluster.binary = os.path.abspath(os.environ["RELEASE_BINARY"])
    cluster.create_volumes({"plain": [0]}, server_count=1)
    server, other = cluster.servers[0], cluster.add_workstation()
    mount = Workstation(cluster, "store1-mount")  # docs/deployment.md: "To mount on a server too, join it with a token ... --name store1"
    mount.environment = server.environment
    mount.run_nelfs(
        "join", cluster.create_token("client", "store1"), "--name", "store1", "--metrics=false", "--mountpoint", mount.mountpoint
    )
    cluster.run_admin("host", "grant-root", "store1")
    mount.start()
    locked, unlinked = (os.open(f"{mount.mountpoint}/plain/{name}", os.O_RDWR | os.O_CREAT) for name in ("lock", "unlinked"))
    fcntl.flock(locked, fcntl.LOCK_EX)
    os.write(unlinked, b"data")
    os.fsync(unlinked)
    os.unlink(mount.mountpoint + "/plain/unlinked")

    def restart_server():
        server.stop()
        server.start()

    cluster.binary = cluster.new_binary
    if IS_CONTROL:
        restart_server()
    upgrade = mount.run_nelfs("upgrade", mount.mountpoint, check=False)
    start = time.monotonic()
    log(f"nelfs upgrade exited with {upgrade.returncode}: {upgrade.stdout.strip()}")
    listing = try_call(lambda: sorted(os.listdir(mount.mountpoint + "/plain")))
    log(f"listdir after {time.monotonic() - start:.0f} s: {listing}")
    if isinstance(listing, str):
        log([line for line in mount.read_log().splitlines() if "no connection" in line][:1])
        time.sleep(max(0, start + float(os.environ.get("OUTAGE_SECONDS", 70)) - time.monotonic()))
    conflict = try_call(fcntl.flock, os.open(other.mountpoint + "/plain/lock", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
    restart_server()
    upgrade_from_release.wait_until(lambda: os.listdir(mount.mountpoint + "/plain"), "the mount works")
    content = try_call(os.pread, unlinked, 9, 0)
    return (listing, conflict, content) != (["entries", "lock"], "EAGAIN", b"data"), (
        f"nelfs upgrade exited with {upgrade.returncode}; listdir: {listing}; another host's flock: {conflict or 'granted'}; unlinked file: {content}"
    )


upgrade_from_release.run_reproduction(main)
