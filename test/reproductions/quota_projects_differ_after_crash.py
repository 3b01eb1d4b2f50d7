#!/usr/bin/python3
# reproduction: bug=checks-9 set=6.12 expected=pass
"""The replicas must have the same projects once a `nelfs quota set` that the primary's crash interrupted has been repeated."""
import os
import signal
import time

from deployment import run_script, wait_until
from quota_disks import create_large_directory, enable_quotas, read_project


def main(deployment):
    deployment.image_size = 1 << 30
    authority, primary, standby = deployment.add_servers(3)
    enable_quotas(primary)
    enable_quotas(standby)
    location = primary.get_location("show", creates=True)
    create_large_directory(primary.disk + "/show/shots")
    deployment.run_admin("volume", "add", "show", location, standby.get_location("show", creates=True))
    deployment.run_admin("volume", "wait-sync")
    time.sleep(12)  # Both replicas store their journals.
    first_path = standby.disk + "/show/shots/" + os.listdir(standby.disk + "/show/shots")[0]

    arguments = "quota", "set", "/show/shots", "--bytes", "1G"
    command = authority.start_nelfs(*arguments)
    wait_until(lambda: read_project(first_path), "the standby's batch has begun", interval=0.002)
    primary.stop(signal.SIGKILL)
    command.wait()
    wait_until(lambda: deployment.get_volume_status("show").get("server") == standby.name, "the standby has taken over")
    primary.start()
    deployment.run_admin("volume", "wait-sync")
    deployment.run_admin(*arguments)
    deployment.run_admin("volume", "wait-sync")
    status = deployment.run_admin("volume", "compare", "show", check=False).returncode
    return status != 0, f"compare_exit_status={status}"


run_script(main)
