#!/usr/bin/python3
# reproduction: bug=checks-8 set=6.12 expected=rename_result=EXDEV
"""A rename inside one quota's directory must succeed, also for a file that has another name in a second quota's."""
import os

from deployment import run_script, try_call, write_file
from quota_disks import enable_quotas


def main(deployment):
    (server,) = deployment.add_servers(1)
    enable_quotas(server)
    deployment.run_admin("volume", "add", "show", server.get_location("show", creates=True))
    os.chdir(deployment.add_workstation().mountpoint + "/show")
    os.mkdir("first")
    os.mkdir("second")
    write_file("first/plate")
    os.link("first/plate", "second/plate")
    for name in "first", "second":
        deployment.run_admin("quota", "set", "/show/" + name, "--bytes", "1G")
    result = try_call(os.rename, "first/plate", "first/renamed")
    return result is not None, f"rename_result={result}"


run_script(main)
