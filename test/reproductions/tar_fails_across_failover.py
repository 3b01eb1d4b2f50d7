#!/usr/bin/env python3
# reproduction: bug=realwork-15 set=quick expected=file changed as we read it
"""tar exits with 1 ("file changed as we read it") if a volume fails over while it reads an unchanged file.

Usage: tar_fails_across_failover.py NELFS_BINARY. CONTROL=1 leaves out the failover.
"""
import os
import subprocess
import sys
import time

from harness import Cluster, get_option, write_file

try:
    with Cluster(client_count=1, server_count=2, options=["--replicas", "2"]) as cluster:
        write_file(cluster.get_path(0, "scene"), os.urandom(4 << 20))
        time.sleep(1)
        archiver = subprocess.Popen(
            ["tar", "-C", cluster.get_path(0), "-cf", "-", "scene"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0
        )
        archiver.stdout.read(512)  # tar now blocks on the pipe, inside the file.
        if not get_option("CONTROL", 0):
            cluster.run_admin("volume", "switch", "vol0").check_returncode()
        message = archiver.communicate(timeout=90)[1].decode().strip()
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
print(f"{'BUG' if archiver.returncode else 'OK'}: tar exited with {archiver.returncode} {message!r}")
sys.exit(int(archiver.returncode != 0))
