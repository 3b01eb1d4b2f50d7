#!/usr/bin/python3
# reproduction: bug=pages-3 set=long expected=row_count=SIGBUS
"""After a mount has died in an SQLite write transaction, a new connection gets SIGBUS while another one is idle.

CONTROL=1 omits the idle connection.
"""
import os
import signal
import sqlite3
import subprocess
import time

from deployment import IS_CONTROL, run_command, wait_until
from harness import Cluster, run_scenario_and_exit, write_file


def keep_connection(path, script, ready_path):
    connection = sqlite3.connect(path, isolation_level=None)
    connection.executescript(script)
    write_file(ready_path)
    time.sleep(600)


def run_scenario():
    with Cluster(2) as cluster:
        run_command("sqlite3", cluster.get_path(0, "db"), "pragma journal_mode=wal; create table jobs(id)")
        scripts = {} if IS_CONTROL else {0: "select * from jobs"}
        scripts[1] = "insert into jobs values(1); begin immediate; insert into jobs values(2)"
        for index, script in scripts.items():
            ready_path = f"{cluster.local_directory}/ready{index}"
            cluster.start_child(keep_connection, cluster.get_path(index, "db"), script, ready_path)
            wait_until(lambda: os.path.exists(ready_path), f"client{index} has run its statements")
        for number in signal.SIGSTOP, signal.SIGKILL:
            cluster.send_signal("client1", number)
        cluster.run_command("start", "client1")  # which ends the dead mount's session
        query = subprocess.run(["sqlite3", cluster.get_path(0, "db"), "select count(*) from jobs"], capture_output=True, text=True, timeout=120)
    outcome = signal.Signals(-query.returncode).name if query.returncode < 0 else (query.stdout + query.stderr).strip()
    return outcome != "1", f"row_count={outcome}"


run_scenario_and_exit(run_scenario)
