#!/usr/bin/env python3
# reproduction: bug=checks-11 set=long expected=pass
"""A descriptor of a read-only volume must not read a file of another file system that is later mounted at the same path.

`mkfs.ext4 -d` numbers inodes in order, and gives each the generation 0.
"""
import os
import shutil

from deployment import run_command, run_script, try_call, write_file


def mount_delivery(server, name, mode):
    source, image = server.directory + "/source", f"{server.directory}/{name}.img"
    os.mkdir(source)
    write_file(f"{source}/{name}", name.encode())
    os.chmod(f"{source}/{name}", mode)
    run_command("mkfs.ext4", "-q", "-d", source, image, "20M")
    shutil.rmtree(source)
    server.unmount_disk()
    run_command("mount", "-o", "loop,ro", image, server.disk)


def main(deployment):
    (server,) = deployment.add_servers(1)
    mount_delivery(server, "public", 0o644)
    deployment.run_admin("volume", "add", "delivery", f"{server.name}:{server.disk}", "--read-only")
    workstation = deployment.add_workstation()
    deployment.run_admin("host", "deny-root", workstation.name)
    descriptor = os.open(workstation.mountpoint + "/delivery/public", os.O_RDONLY)

    server.stop()
    mount_delivery(server, "secret", 0o600)
    server.start()
    result = try_call(os.pread, descriptor, 100, 0)
    return isinstance(result, bytes), f"read_result={result}"


run_script(main)
