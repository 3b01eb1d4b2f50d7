#!/usr/bin/env python3
# reproduction: bug=operator-4 set=long expected=pass
"""A11, A12, C11: a mount of a removed volume silently attaches to a new volume that has the same name and another path.

The volume "scratch" at /shows/alpha/scratch is removed. A new volume "scratch" with another tree, on another
server, is added at /shows/beta/scratch. A job on a workstation that still has nelfs:/shows/alpha/scratch
mounted then cleans its directory. CONTROL=1 gives the new volume another name.
"""
import os
import time

from deployment import IS_CONTROL, run_command, run_script, try_call, wait_until, write_file


def main(deployment):
    first, second = deployment.add_servers(2)
    deployment.run_admin("volume", "add", "scratch", first.get_location("alpha", creates=True), "--path", "/shows/alpha/scratch")
    alpha = deployment.add_workstation("nelfs:/shows/alpha/scratch").mountpoint
    write_file(alpha + "/alpha.exr", b"alpha")
    beta = deployment.add_workstation().mountpoint + "/shows/beta/scratch"

    deployment.run_admin("volume", "remove", "scratch")
    time.sleep(3)
    deployment.run_admin(
        "volume", "add", "scratch2" if IS_CONTROL else "scratch", second.get_location("beta", creates=True), "--path", "/shows/beta/scratch"
    )
    wait_until(lambda: write_file(beta + "/beta.exr", b"beta") is None, "the new volume is mounted")
    time.sleep(3)

    listing = try_call(os.listdir, alpha)
    run_command("find", alpha, "-mindepth", "1", "-delete", check=False)
    remaining = os.listdir(beta)
    return remaining != ["beta.exr"], (
        f"the mount of nelfs:/shows/alpha/scratch lists {listing}; after `find -delete` in it, /shows/beta/scratch has {remaining}"
    )


run_script(main)
