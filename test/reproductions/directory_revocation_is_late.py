#!/usr/bin/python3
# reproduction: bug=journal-23 set=long expected=is_readable_after_removal=True
"""With identity = "directory", a membership that is removed without `nelfs identity` still grants access to the next call.

The directory is NSS with a group file of the script's mount namespace. CONTROL=1 also runs `nelfs identity revoke`.
"""
import re
import subprocess

from deployment import IS_CONTROL, SetupError, read_file, run_command, run_script, write_file

USER_ID, GROUP_ID = 5001, 6000
DATABASES = {
    "passwd": b"root:x:0:0::/:/bin/sh\nann:x:5001:5001::/:/bin/sh\n",
    "group": b"root:x:0:\nann:x:5001:\nrender:x:6000:ann\n",
    "nsswitch.conf": b"passwd: files\ngroup: files\nhosts: files\n",
}


def is_readable_by_member(path):
    return subprocess.run(["cat", path], user=USER_ID, group=USER_ID, extra_groups=[GROUP_ID], capture_output=True).returncode == 0


def main(deployment):
    for name, content in DATABASES.items():
        write_file(f"{deployment.directory}/{name}", content)
        run_command("mount", "--bind", f"{deployment.directory}/{name}", "/etc/" + name)
    (server,) = deployment.add_servers(1)
    server.stop()
    config_path = server.config_directory + "/server.toml"
    write_file(config_path, re.sub(rb"(?m)^identity = .*", b'identity = "directory"', read_file(config_path)))
    server.start()
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    write_file(path := deployment.add_workstation().mountpoint + "/data/file")
    run_command("chgrp", str(GROUP_ID), path)
    run_command("chmod", "640", path)
    if not is_readable_by_member(path):
        raise SetupError(f"uid {USER_ID} cannot read {path} as a member of group {GROUP_ID}")
    write_file(deployment.directory + "/group", DATABASES["group"].replace(b"6000:ann", b"6000:"))
    if IS_CONTROL:
        deployment.run_admin("identity", "revoke", str(USER_ID), str(GROUP_ID))
    is_readable = is_readable_by_member(path)
    return is_readable, f"is_readable_after_removal={is_readable}"


run_script(main)
