#!/usr/bin/env python3
# reproduction: bug=replicas-4 set=long expected=pass
"""A volume that was forced twice without a record serves a disk from between the forces to a client that saw more.

Neither force loses a call. The server's witnesses go back with its disk, as in the restore of a whole machine.
CONTROL=1 leaves the second force out.
"""
import os
import shutil
import signal
import time

from deployment import IS_CONTROL, copy_sparse_file, read_file, run_command, run_script, try_call, wait_until, write_file


def main(deployment):
    deployment.image_size = 1 << 30
    _, primary, standby = servers = deployment.add_servers(3)

    def lose_etcd_and_force():
        for server in reversed(servers):
            server.process.send_signal(signal.SIGSTOP)
        for server in servers:
            server.stop(signal.SIGKILL)
        time.sleep(1)
        for server in servers:
            shutil.rmtree(server.directory + "/etcd")
            server.start()
        arguments = ("volume", "force-primary", "data", primary.name, "--accept-data-loss")
        wait_until(lambda: not deployment.run_admin(*arguments, check=False).returncode, "force-primary succeeds", interval=1)
        deployment.run_admin("volume", "wait-sync")

    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/data/version"
    lose_etcd_and_force()
    deployment.run_admin("volume", "remove-replica", "data", standby.name)
    write_file(path, b"old")
    time.sleep(2)
    witness_directory = primary.config_directory + "/witnesses"
    with primary.prepare_freeze() as freeze:
        freeze()
        copy_sparse_file(primary.image, primary.image + ".snapshot")
    run_command("cp", "-a", witness_directory, witness_directory + ".snapshot")
    deployment.run_admin("volume", "add-replica", "data", standby.get_location("second"))
    deployment.run_admin("volume", "wait-sync")
    if not IS_CONTROL:
        lose_etcd_and_force()
    deployment.run_admin("volume", "remove-replica", "data", standby.name)
    write_file(path, b"new")
    primary.stop()
    primary.unmount_disk()
    os.rename(primary.image + ".snapshot", primary.image)
    shutil.rmtree(witness_directory)
    os.rename(witness_directory + ".snapshot", witness_directory)
    primary.mount_disk()
    primary.start()
    time.sleep(4)
    if "rolled back" in primary.read_log():
        return False, "the server refuses the disk"
    answers = [try_call(read_file, path) for _ in range(3)]
    return b"old" in answers, f"acknowledged=new reads={answers} state={deployment.get_volume_status('data')['state']}"


run_script(main, timeout=150)
