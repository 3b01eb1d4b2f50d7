#!/usr/bin/python3
# reproduction: bug=history-4 set=long expected=pass
"""sendfile succeeds with old data on a descriptor whose mount process was killed (FAULT=kill) or is paused (FAULT=pause).

client0 sends a file once. After the fault, client1 overwrites the file and closes it, and client0 sends it again.
Expected: the new data or an error. CONTROL=1 leaves the fault out.
"""
import os
import signal
import sys
import threading
import time

from harness import Cluster, format_error, get_option, write_file


def read_with_sendfile(descriptor):
    output = os.memfd_create("output")
    try:
        return os.pread(output, os.sendfile(output, descriptor, 0, 3), 0).decode()
    except OSError as error:
        return format_error(error)


def send_around_overwrite(cluster, name):
    write_file(cluster.get_path(1, name), b"old")
    descriptor = os.open(cluster.get_path(0, name), os.O_RDONLY)
    assert read_with_sendfile(descriptor) == "old"
    if get_option("CONTROL", 0):
        pass
    elif get_option("FAULT", "kill") == "kill":
        cluster.send_signal("client0", signal.SIGKILL)
        cluster.run_command("start", "client0")
    else:
        cluster.send_signal("client0", signal.SIGSTOP)
        threading.Timer(8, cluster.send_signal, ("client0", signal.SIGCONT)).start()
    with open(cluster.get_path(1, name), "r+b") as file:
        file.write(b"new")
    time.sleep(1)
    result = read_with_sendfile(descriptor)
    try:
        return result, os.pread(descriptor, 3, 0).decode()
    except OSError as error:
        return result, format_error(error)


signal.alarm(150)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    with Cluster(2) as cluster:
        results = [cluster.wait_for_result(cluster.start_child(send_around_overwrite, cluster, f"file{index}")) for index in range(3)]
    stale_count = sum(sent == "old" for sent, _ in results)
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"[sendfile, pread] after the overwrite: {results}")
print(f"stale_sendfile_count={stale_count} of {len(results)}")
sys.exit(stale_count > 0)
