#!/usr/bin/python3
# reproduction: bug=14-1 set=long expected=pass
"""A mount that has a log open is paused for PAUSE seconds while another client appends to it."""
import os
import signal
import sys
import time

from harness import Cluster, get_option, measure_calls, write_file

pause_duration = get_option("PAUSE", 8.0)
with Cluster() as cluster:
    write_file(cluster.get_path(0, "log"))
    writer = os.open(cluster.get_path(0, "log"), os.O_WRONLY | os.O_APPEND)
    reader = cluster.start_child(lambda: (os.open(cluster.get_path(1, "log"), os.O_RDONLY), time.sleep(600)))
    time.sleep(0.5)
    cluster.send_signal("client1", signal.SIGSTOP)
    appends = measure_calls(lambda: os.write(writer, b"x" * 99 + b"\n"), pause_duration)
    print("appends during the pause:", appends)
    cluster.send_signal("client1", signal.SIGCONT)
    prober = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(1)), 15, 0.05)
    peak_thread_count = peak_rss = 0
    for _ in range(300):
        peak_thread_count = max(peak_thread_count, cluster.read_status("client1", "Threads"))
        peak_rss = max(peak_rss, cluster.read_status("client1", "VmRSS"))
        time.sleep(0.05)
    probes = cluster.wait_for_result(prober)
    print("stat on the resumed mount:", probes)
    has_crashed = "thread exhaustion" in cluster.read_log("client1")
    os.close(writer)
print(f"append_count={appends['count']} crashed={has_crashed} peak_rss_mib={peak_rss >> 10} peak_thread_count={peak_thread_count}")
sys.exit(has_crashed or bool(probes["errors"]) or peak_thread_count > 1000)
