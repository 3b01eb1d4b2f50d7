#!/usr/bin/python3
# reproduction: bug=traces-4 set=long expected=pass
"""`host deny-root` never reaches the descriptors of root's opens with O_TRUNC that were in progress. There is no fault.

The command ends that host's connections, so those opens are retransmitted. CONTROL=1 opens without O_TRUNC.
"""
import os
import threading
import time

from deployment import read_file, run_script, wait_until, write_file

OPEN_FLAGS = os.O_RDWR if os.environ.get("CONTROL") == "1" else os.O_RDWR | os.O_TRUNC
THREAD_COUNT, ROUND_COUNT = 32, 5


def is_writable(descriptor):
    try:
        return os.pwrite(descriptor, b"written", 0) > 0
    except PermissionError:
        return False


def is_root_granted(path):
    try:
        return read_file(path) is not None
    except PermissionError:
        return False


def open_until_denied(path, last_descriptors):
    descriptors = []
    try:
        while True:
            descriptors.append(os.open(path, OPEN_FLAGS))
            if len(descriptors) > 1:
                os.close(descriptors.pop(0))
    except PermissionError:
        last_descriptors += descriptors


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    workstation = deployment.add_workstation()
    paths = [f"{workstation.mountpoint}/data/file{index}" for index in range(THREAD_COUNT)]
    for path in paths:
        write_file(path)
        os.chmod(path, 0o600)
    writable_count = total_count = 0
    for _ in range(ROUND_COUNT):
        descriptors = []
        threads = [threading.Thread(target=open_until_denied, args=(path, descriptors)) for path in paths]
        for thread in threads:
            thread.start()
        time.sleep(0.5)
        deployment.run_admin("host", "deny-root", workstation.name)
        for thread in threads:
            thread.join()
        time.sleep(1)
        writable_count, total_count = writable_count + sum(map(is_writable, descriptors)), total_count + len(descriptors)
        for descriptor in descriptors:
            os.close(descriptor)
        deployment.run_admin("host", "grant-root", workstation.name)
        wait_until(lambda: is_root_granted(paths[0]), "root is granted again")
    return writable_count > 0, f"{writable_count} of {total_count} descriptors still write to root's files of mode 0600 after deny-root"


run_script(main)
