#!/usr/bin/env python3
# reproduction: bug=checks-6 set=long expected=pass
"""A call in a deleted snapshot must give ENOTCONN, also on a mount whose source is that snapshot."""
import time

from deployment import read_file, run_script, try_call, write_file
from image_snapshots import install_storage_command


def main(deployment):
    deployment.image_size = 400 << 20
    (server,) = deployment.add_servers(1)
    install_storage_command(server)
    location = server.get_location("show", creates=True)
    write_file(server.disk + "/show/scene", b"data")
    deployment.run_admin("volume", "add", "show", location)
    deployment.run_admin("snapshot", "create", "show", "first")
    path = deployment.add_workstation("nelfs:/.snapshots/show/first").mountpoint + "/scene"
    assert read_file(path) == b"data"

    deployment.run_admin("snapshot", "delete", "show", "first")
    time.sleep(3)  # The mount fetches the map.
    result = try_call(read_file, path)
    return result not in ("ENOTCONN", "ECONNABORTED"), f"read_result={result}"


run_script(main)
