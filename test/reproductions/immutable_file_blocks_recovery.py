#!/usr/bin/python3
# reproduction: bug=disks-11 set=long expected=pass
"""disks-11: on XFS, a power loss within 5 s of a write and a chattr +i of that file keeps the volume from starting.

CONTROL=1 sets +a instead.
"""
import os
import signal
import time

from deployment import IS_CONTROL, SetupError, log, read_file, run_command, run_script, write_file


def main(deployment):
    deployment.file_system = os.environ.get("FILE_SYSTEM", "xfs")
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    directory = deployment.add_workstation().mountpoint + "/data"
    write_file(directory + "/frame", b"data")
    run_command("chattr", "+a" if IS_CONTROL else "+i", server.disk + "/data/frame")
    write_file(directory + "/other", bytes(2 << 20))  # Its fsync commits the journal.
    time.sleep(0.2)
    server.fail_disk()  # with the next three lines, a power loss
    server.stop(signal.SIGKILL)
    server.unmount_disk()
    server.mount_disk()
    try:
        server.start()
    except SetupError:
        pass
    log(*[line[line.index("error=") :][:500] for line in server.read_log().splitlines() if "not permitted" in line][-1:])
    is_served = server.process.poll() is None and deployment.get_volume_status("data")["state"] == "ok"
    content = read_file(directory + "/frame") if is_served else None
    return content != b"data", f"is_served={is_served}; content={content}"


run_script(main)
