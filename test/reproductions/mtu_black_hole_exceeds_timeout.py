#!/usr/bin/python3
# reproduction: bug=traces-3 set=long expected=pass
"""If the network drops only large packets, as after an MTU mismatch, reads and writes fail only after 31 to 34 s.

The cluster runs in a network namespace of its own, and needs `nft`. CONTROL=1 drops every packet.
"""
import multiprocessing
import os
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

MAX_PACKET_SIZE = 0 if get_option("CONTROL", 0) == 1 else 4000
TRANSFER_SIZE, MAX_CALL_SECONDS = 100_000, 30
barrier = multiprocessing.Barrier(3, timeout=60)


def measure_transfer(path, is_write):
    descriptor = os.open(path, os.O_RDWR)

    def transfer_data():
        return os.pwrite(descriptor, bytes(TRANSFER_SIZE), 0) if is_write else os.pread(descriptor, TRANSFER_SIZE, 0)

    for _ in range(10):
        transfer_data()
        time.sleep(0.2)
    barrier.wait()
    barrier.wait()
    start = time.monotonic()
    try:
        transfer_data()
    except OSError as error:
        return format_error(error), round(time.monotonic() - start, 1)


def main():
    if "PARENT_NAMESPACE" not in os.environ:
        os.environ["PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    if os.environ["PARENT_NAMESPACE"] == os.readlink("/proc/self/ns/net"):
        raise RuntimeError("the script is not in a network namespace of its own")
    subprocess.run("ip link set lo up mtu 9000".split(), check=True)
    rules = f"table ip outage {{\n chain input {{\n type filter hook input priority 0;\n meta length > {MAX_PACKET_SIZE} drop\n }}\n}}"
    with Cluster(2, image_size=1 << 30) as cluster:
        for index in range(2):
            write_file(cluster.get_path(index, f"file{index}"), bytes(TRANSFER_SIZE))
        callers = [cluster.start_child(measure_transfer, cluster.get_path(index, f"file{index}"), index == 1) for index in range(2)]
        barrier.wait()
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        try:
            barrier.wait()
            results = [cluster.wait_for_result(caller) for caller in callers]
        finally:
            subprocess.run("nft delete table ip outage".split(), check=True)
    print(f"read={results[0]} write={results[1]}")
    return int(any(seconds > MAX_CALL_SECONDS for _, seconds in results))


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
