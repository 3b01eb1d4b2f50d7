#!/usr/bin/env python3
# reproduction: bug=operator-6 set=long expected=pass
"""O3, O4: `status` says ok and exits with 0 while the calls on an unmirrored volume give EIO.

The volume's file system shuts down, as after a fatal I/O error. CONTROL=1 leaves that out.
"""
import time

from deployment import IS_CONTROL, read_file, run_script, try_call, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "assets", server.get_location("assets", creates=True))
    directory = deployment.add_workstation().mountpoint + "/assets"
    write_file(directory + "/old", b"pixels")
    time.sleep(8)  # The periodic sync that follows this write has ended by then.
    if not IS_CONTROL:
        server.fail_disk()
    for _ in range(15):
        results = try_call(read_file, directory + "/old"), try_call(write_file, directory + "/new", b"pixels") or "success"
        if "ETIMEDOUT" in results:
            break
        time.sleep(1)
    state = deployment.get_volume_status("assets")["state"]
    codes = [deployment.run_admin(command, check=False).returncode for command in ("status", "doctor")]
    return results != (b"pixels", "success") and (state == "ok" or codes[0] == 0), (
        f"read gives {results[0]!r} and create {results[1]!r}; the volume is {state}, status exits with {codes[0]}, and doctor with {codes[1]}"
    )


run_script(main)
