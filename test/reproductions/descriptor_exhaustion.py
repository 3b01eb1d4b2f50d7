#!/usr/bin/python3
# reproduction: bug=13-8 set=long expected=pass
"""THREADS threads of an ordinary user wait in stat during a 5 s pause of the server."""
import os
import signal
import sys
import threading
import time

from harness import Cluster, format_error, get_option, write_file


def run_threads(path):
    os.setgid(65534)
    os.setuid(65534)
    outcomes, start_event = {}, threading.Event()

    def call_stat():
        start_event.wait()
        try:
            os.stat(path)
            outcome = "ok"
        except OSError as error:
            outcome = format_error(error)
        outcomes[outcome] = outcomes.get(outcome, 0) + 1

    threading.stack_size(128 << 10)
    threads = [threading.Thread(target=call_stat) for _ in range(get_option("THREADS", 10000))]
    for thread in threads:
        thread.start()
    os.write(ready_output, b"x")
    time.sleep(0.2)
    start_event.set()
    for thread in threads:
        thread.join()
    return outcomes


with Cluster(1) as cluster:
    os.mkdir(cluster.get_path(0, "a"))
    write_file(cluster.get_path(0, "a/b"))
    ready_input, ready_output = os.pipe()
    child = cluster.start_child(run_threads, cluster.get_path(0, "a/b"))
    os.read(ready_input, 1)
    cluster.send_signal("server0", signal.SIGSTOP)
    time.sleep(5)
    print("descriptors of the mount:", len(os.listdir(f"/proc/{cluster.get_pid('client0')}/fd")))
    cluster.send_signal("server0", signal.SIGCONT)
    outcomes = cluster.wait_for_result(child)
print(f"outcomes={outcomes}")
sys.exit(set(outcomes) != {"ok"})
