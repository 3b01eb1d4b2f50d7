#!/usr/bin/env python3
# reproduction: bug=restores-1 set=long expected=pass
"""After `coordinator recover` and `force-primary --accept-data-loss`, a returning client stops the volume on both replicas.

The primary and another coordinator lose their disks while the standby is stale. The manual's commands restore the
service and a new standby. A workstation that was paused throughout then reconnects.
CONTROL=1 keeps etcd's majority, so that the record exists at the forced promotion.
"""
import shutil
import signal
import time

from deployment import IS_CONTROL, log, read_file, run_script, try_call, wait_until, write_file


def main(deployment):
    other, primary, standby = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    late = deployment.add_workstation()
    write_file(late.mountpoint + "/data/first", b"1")
    standby.stop()
    write_file(late.mountpoint + "/data/lost", b"2")
    late.process.send_signal(signal.SIGSTOP)
    for server in (primary,) if IS_CONTROL else (primary, other):
        server.stop(signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(server.directory + "/etcd")
    primary.unmount_disk()
    primary.format_image()
    primary.mount_disk()
    for server in (standby, primary) if IS_CONTROL else (standby, primary, other):
        server.start()
    time.sleep(3)
    if not IS_CONTROL:
        log(deployment.run_admin("coordinator", "recover", standby.name, check=False).stdout)
    wait_until(
        lambda: not deployment.run_admin("volume", "force-primary", "data", standby.name, "--accept-data-loss", check=False).returncode,
        "force-primary succeeds",
    )
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/data/new"
    write_file(path, b"3")
    late.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    late_answer = try_call(read_file, late.mountpoint + "/data/first")
    time.sleep(10)
    answer = try_call(read_file, path)
    status = deployment.run_admin("status", check=False)
    log(status.stdout)
    return answer != b"3", f"late_client_read={late_answer!r} other_client_read={answer!r} status_exit_code={status.returncode}"


run_script(main)
