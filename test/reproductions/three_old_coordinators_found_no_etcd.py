#!/usr/bin/env python3
# reproduction: bug=replicas-3 set=long expected=pass
"""If all three coordinators return with old data, they found no new etcd, and the manual's `force-primary` fails.

CONTROL=1 gives them empty directories, the other case of that row in docs/guide/mirroring.md.
"""
import shutil
import time

from deployment import IS_CONTROL, log, read_file, run_command, run_script, try_call, write_file


def main(deployment):
    deployment.image_size = 1 << 30
    _, primary, standby = servers = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    path = deployment.add_workstation().mountpoint + "/data/file"
    write_file(path, b"data")
    for server in reversed(servers):
        server.stop()
        run_command("cp", "-a", server.directory + "/etcd", server.directory + "/backup")
    for server in servers:
        server.start()
    deployment.run_admin("volume", "wait-sync")
    for server in reversed(servers):
        server.stop()
        shutil.rmtree(server.directory + "/etcd")
        if not IS_CONTROL:
            shutil.move(server.directory + "/backup", server.directory + "/etcd")
    for server in servers:
        server.start()
    time.sleep(10)
    result = deployment.run_admin("volume", "force-primary", "data", primary.name, "--accept-data-loss", check=False)
    log(result.stdout)
    answer = try_call(read_file, path)
    status = deployment.run_admin("status", check=False).stdout
    names_remedy = "coordinator recover" in status + result.stdout
    return answer != b"data" and not names_remedy, f"force_exit_code={result.returncode} read={answer!r} names_remedy={names_remedy}"


run_script(main)
