#!/usr/bin/env python3
# reproduction: bug=realwork-17 set=long expected=pass
"""After another mount renames a running program's directory and installs a new one under the old name,
/proc/PID/exe still gives the old name, which now leads to another release.

Usage: executable_path_is_stale.py NELFS_BINARY. CONTROL=1 renames on the program's own mount.
"""
import os
import shutil
import subprocess
import sys
import time

from harness import Cluster, get_option


def get_executable_directory(runner_root, installer_root):
    """Return the name of the directory in /proc/PID/exe after the rename."""
    os.mkdir(installer_root + "/release")
    shutil.copy(shutil.which("sleep"), installer_root + "/release/sleep")
    with subprocess.Popen([runner_root + "/release/sleep", "60"]) as program:
        time.sleep(2)
        os.rename(installer_root + "/release", installer_root + "/previous")
        os.mkdir(installer_root + "/release")
        time.sleep(2)
        path = os.readlink(f"/proc/{program.pid}/exe")
        program.kill()
    return os.path.basename(os.path.dirname(path))


try:
    with Cluster() as cluster:
        local_name = get_executable_directory(cluster.local_directory, cluster.local_directory)
        mount_name = get_executable_directory(cluster.get_path(0), cluster.get_path(0 if get_option("CONTROL", 0) else 1))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
print(
    f"{'OK' if mount_name == local_name else 'BUG'}: /proc/PID/exe is in {mount_name!r} on the mount, and in {local_name!r} on the local disk"
)
sys.exit(int(mount_name != local_name))
