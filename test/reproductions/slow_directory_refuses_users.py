#!/usr/bin/env python3
# reproduction: bug=commands-3 set=long expected=pass
"""commands-3, I4, I15, B11: with identity = "directory", users without a supplementary group are refused if getent is slow.

getent_command answers correctly after LATENCY_SECONDS. USER_COUNT users make their first call together.
CONTROL=1 gives every user one supplementary group, for which the server does not repeat the lookup.
"""
import concurrent.futures
import os
import re
import subprocess

from deployment import IS_CONTROL, read_file, run_script, write_file

LATENCY_SECONDS, USER_COUNT = float(os.environ.get("LATENCY_SECONDS", 0.4)), int(os.environ.get("USER_COUNT", 128))
GETENT_SCRIPT = f"""#!/bin/sh
sleep {LATENCY_SECONDS}
case $1 in
passwd) echo "user$3:x:$3:5000::/:/bin/sh" ;;
initgroups) echo "$3 {"6000" if IS_CONTROL else ""}" ;;
*) exit 2 ;;
esac
"""


def main(deployment):
    getent_path = deployment.directory + "/getent"
    write_file(getent_path, GETENT_SCRIPT.encode())
    os.chmod(getent_path, 0o755)
    (server,) = deployment.add_servers(1)
    server.stop()
    settings_path = server.config_directory + "/server.toml"
    write_file(settings_path, re.sub(rb"(?m)^identity *=.*$", b"", read_file(settings_path)))
    server.prepend_settings(f'identity = "directory"\ngetent_command = ["{getent_path}"]\n')
    server.start()
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    path = deployment.add_workstation().mountpoint + "/projects/public"
    write_file(path, b"data")
    os.chmod(path, 0o644)

    def read_as_user(uid):
        command = ["setpriv", f"--reuid={uid}", "--regid=5000", "--clear-groups", "cat", path]
        return subprocess.run(command, capture_output=True, text=True)

    with concurrent.futures.ThreadPoolExecutor(USER_COUNT) as pool:
        errors = [result.stderr for result in pool.map(read_as_user, range(10_000, 10_000 + USER_COUNT)) if result.returncode]
    causes = {error.rsplit(": ", 1)[-1].strip() for error in errors}
    return bool(errors), f"{len(errors)} of {USER_COUNT} users could not read a file with mode 0644 {causes or ''}"


run_script(main)
