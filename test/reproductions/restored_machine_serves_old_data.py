#!/usr/bin/python3
# reproduction: bug=journal-4 set=long expected=read=b'old'
"""A server whose volume disk and witness directory are restored together serves old data. CONTROL=1 restores only the disk."""
import os

from deployment import IS_CONTROL, copy_sparse_file, read_file, run_command, run_script, try_call, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    workstation, witnesses = deployment.add_workstation(), server.config_directory + "/witnesses"
    write_file(path := workstation.mountpoint + "/data/file", b"old")
    with server.prepare_freeze() as freeze:
        freeze()
        copy_sparse_file(server.image, server.image + ".snapshot")
        run_command("cp", "-a", witnesses, witnesses + ".snapshot")
    write_file(path, b"new")
    workstation.stop()
    server.stop()
    server.unmount_disk()
    os.rename(server.image + ".snapshot", server.image)
    if not IS_CONTROL:
        os.rename(witnesses, witnesses + ".discarded")
        os.rename(witnesses + ".snapshot", witnesses)
    server.mount_disk()
    server.start()
    workstation.start()
    result = try_call(read_file, path)
    return result == b"old", f"acknowledged=b'new' read={result}"


run_script(main)
