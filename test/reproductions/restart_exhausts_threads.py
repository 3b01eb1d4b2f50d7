#!/usr/bin/python3
# reproduction: bug=limits-4 set=long expected=pass
"""After a restart, stats of a file whose writer is away each keep a thread, and the server dies of Go's limit of 10,000.

`nelfs load run` stands for 200 workstations that stat one file 2,500 times a second in total. The server briefly has
10,000 threads. CONTROL=1 keeps the writer's mount running, so that nothing waits for its replay.
"""
import contextlib
import os
import signal
import struct
import subprocess
import sys
import time

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
FILE_PATH = "working-set/show/sequence/shot/assets/published/0/0"
FILE_DATA = b"".join(struct.pack("<Q", 1 << 32 | offset) for offset in range(0, 16 << 10, 8))


def write_repeatedly(path):
    descriptor = os.open(path, os.O_WRONLY)
    with contextlib.suppress(OSError):
        while True:
            os.pwrite(descriptor, FILE_DATA[:16], 0)
            time.sleep(0.1)


def is_running(cluster):
    return cluster.read_status("server0", "VmRSS") > 0


def run_test():
    with Cluster(client_count=2, image_size=1 << 30) as cluster:
        os.makedirs(os.path.dirname(cluster.get_path(0, FILE_PATH)))
        write_file(cluster.get_path(0, FILE_PATH), FILE_DATA)
        cluster.start_child(write_repeatedly, cluster.get_path(0, FILE_PATH))
        with open(cluster.directory + "/client1/config.toml") as source:
            settings = [line for line in source if "listen" not in line]
        write_file(cluster.directory + "/client1/load.toml", "".join(settings).encode())
        load = subprocess.Popen(
            [
                cluster.binary,
                "load",
                "run",
                "--config",
                cluster.directory + "/client1/load.toml",
                "--files",
                "1",
                "--mix",
                "stat",
                "--clients",
                "200",
                "--rate",
                get_option("RATE", "2500"),
                "--duration",
                "30s",
                "--interval",
                "30s",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        cluster.child_pids.append(load.pid)
        time.sleep(6)
        if load.poll() is not None:
            raise RuntimeError(load.stdout.read())
        if not IS_CONTROL:
            cluster.send_signal("client0", signal.SIGSTOP)
        cluster.send_signal("server0", signal.SIGKILL)
        cluster.run_command("start", "server0")
        max_thread_count, deadline = 0, time.monotonic() + 90
        while load.poll() is None and time.monotonic() < deadline:
            max_thread_count = max(max_thread_count, cluster.read_status("server0", "Threads"))
            if not is_running(cluster):  # as systemd's Restart= does
                cluster.run_command("start", "server0", check=False)
            time.sleep(0.05)
        load.kill()
        print("load:", load.communicate()[0].strip()[-250:])
        cluster.child_pids.remove(load.pid)
        cluster.send_signal("client0", signal.SIGCONT)
        crash_count = cluster.read_log("server0").count("fatal error: thread exhaustion")
    print(f"crash_count={crash_count} max_thread_count={max_thread_count} load_status={load.returncode}")
    return int(crash_count > 0)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
