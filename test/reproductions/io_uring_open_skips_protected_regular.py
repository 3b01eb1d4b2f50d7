#!/usr/bin/python3
# reproduction: bug=journal-24 set=long expected=pass
"""With fs.protected_regular = 1, an io_uring open with O_CREAT reaches another user's file in a sticky directory through a symlink.

The script changes no sysctl: its mount namespace shows the mount a file with the value 1. CONTROL=1 names the file directly.
"""
import errno
import os

from deployment import IS_CONTROL, run_command, run_script, write_file
from io_uring_ring import AT_FDCWD, OP_OPENAT, Ring, get_address

OWNER_ID = 5001


def main(deployment):
    write_file(deployment.directory + "/setting", b"1\n")
    run_command("mount", "--bind", deployment.directory + "/setting", "/proc/sys/fs/protected_regular")
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    directory = deployment.add_workstation().mountpoint + "/data"
    write_file(directory + "/file")
    os.chown(directory + "/file", OWNER_ID, OWNER_ID)
    os.symlink("file", directory + "/alias")
    path = bytearray(f"{directory}/{'file' if IS_CONTROL else 'alias'}\0".encode())
    result = Ring().run_request(OP_OPENAT, AT_FDCWD, get_address(path), 0o600, 0, operation_flags=os.O_CREAT | os.O_WRONLY)
    if result >= 0:
        os.close(result)
    return result != -errno.EACCES, f"open={'ok' if result >= 0 else errno.errorcode[-result]}"


run_script(main)
