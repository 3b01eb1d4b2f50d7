#!/usr/bin/env python3
# reproduction: bug=replicas-2 set=long expected=pass
"""On ext4 with ea_inode, recovery takes a removed directory for a corrupt one if its inode number now holds an attribute's value.

It sleeps for 0.8 s for each, so calls time out after a kill and an immediate restart. With ERROR_COUNT=1, a superblock that
has counted an unrelated error since the last e2fsck, recovery fails with EIO each time.
CONTROL=1 sets small attributes, which take no inode.
"""
import os
import signal
import subprocess
import time

from deployment import IS_CONTROL, log, run_command, run_script, try_call, write_file

FILE_COUNT = 40


def main(deployment):
    deployment.file_system = "ext4"
    (server,) = deployment.add_servers(1)
    server.stop()
    server.unmount_disk()
    run_command("tune2fs", "-O", "ea_inode", server.image)
    run_command("debugfs", "-w", "-R", "set_super_value error_count " + os.environ.get("ERROR_COUNT", "0"), server.image)
    server.mount_disk()
    server.start()
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    directory = deployment.add_workstation().mountpoint + "/data"
    for index in range(FILE_COUNT):
        write_file(f"{directory}/file{index}")
    time.sleep(6)  # until the tree's sync, so that none follows before the kill
    for index in range(FILE_COUNT):
        os.mkdir(directory + "/temporary")
        os.symlink("target", directory + "/temporary/link")
        os.unlink(directory + "/temporary/link")
        os.rmdir(directory + "/temporary")
        os.setxattr(f"{directory}/file{index}", "user.manifest", os.urandom(100 if IS_CONTROL else 8000))
    server.stop(signal.SIGKILL)
    start = time.monotonic()
    with open(server.log_path, "ab") as output:  # server.start would wait for the recovery
        server.process = subprocess.Popen([deployment.binary, "server"], env=server.environment, stdout=output, stderr=output)
    name_count = try_call(lambda: len(os.listdir(directory)))
    duration = time.monotonic() - start
    log(server.read_log().splitlines()[-1][:300])
    return name_count != FILE_COUNT or duration > 10, f"name_count={name_count} seconds_since_restart={duration:.1f}"


run_script(main)
