#!/usr/bin/python3
# reproduction: bug=readers-5 set=quick expected=content=b'old
"""readers-5: the recovery undoes a change that was made directly in the export, although `sync` has followed it.

DELAY_SECONDS separates that change from the file's last one through a mount.
"""
import signal
import subprocess
import time

from harness import Cluster, get_option, run_scenario_and_exit, write_file


def run_scenario() -> tuple[bool, str]:
    with Cluster(1, image_size=1 << 30) as cluster:
        exported_path, expected = cluster.directory + "/server0/disk/export/file", b"new content"
        write_file(cluster.get_path(0, "file"), b"old")
        time.sleep(get_option("DELAY_SECONDS", 0))
        write_file(exported_path, expected)
        subprocess.run(["sync", "--file-system", exported_path], check=True)
        cluster.send_signal("server0", signal.SIGKILL)
        cluster.run_command("start", "server0")
        with open(cluster.get_path(0, "file"), "rb") as recovered:
            content = recovered.read()
    return content != expected, f"content={content!r}"


run_scenario_and_exit(run_scenario)
