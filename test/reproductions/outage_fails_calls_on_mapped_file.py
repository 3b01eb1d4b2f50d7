#!/usr/bin/python3
# reproduction: bug=core-9 set=long expected=pass
"""core-9: an 8 s network outage, or a 15 s pause of a page owner, fails another mount's writes to a mapped file with ETIMEDOUT.

FAULT is "network" (all TCP packets are dropped, in a network namespace of the script's own) or "pause".
CONTROL=1 ends the fault after 3 s.
"""
import mmap
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, measure_calls, write_file

IS_CONTROL, FAULT, FILE_COUNT = get_option("CONTROL", 0), get_option("FAULT", "network"), 4
FAULT_SECONDS, ROUND_COUNT = 3 if IS_CONTROL else get_option("FAULT_SECONDS", 8 if FAULT == "network" else 15), get_option("ROUND_COUNT", 4)
if not get_option("NELFS_HAS_OWN_NETWORK", 0):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "NELFS_HAS_OWN_NETWORK": "1"})
if (
    os.readlink("/proc/self/ns/net") == os.readlink(f"/proc/{os.getppid()}/ns/net")
    or subprocess.run(["ip", "link", "set", "lo", "up"]).returncode
):
    print("set-up failed: no network namespace of its own")
    sys.exit(2)


def inject_fault(cluster):
    if FAULT == "pause":
        cluster.send_signal("client0", signal.SIGSTOP)
        time.sleep(FAULT_SECONDS)
        cluster.send_signal("client0", signal.SIGCONT)
        return
    rules = "table ip outage {\n chain input {\n type filter hook input priority 0;\n ip protocol tcp drop\n }\n}"
    subprocess.run(["nft", "-f", "-"], text=True, check=True, timeout=30, input=rules)
    time.sleep(FAULT_SECONDS)
    subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True, timeout=30)


def store_repeatedly(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 4096)
    while True:
        mapping[0] = (mapping[0] + 1) % 256
        time.sleep(0.002)


def write_repeatedly(path):
    descriptor, errors, end = os.open(path, os.O_WRONLY), {}, time.monotonic() + FAULT_SECONDS + 4
    while time.monotonic() < end and not errors:
        errors = measure_calls(lambda: os.pwrite(descriptor, b"w", 100), 0.01, 0.05)["errors"]
    return errors


def run_round(cluster, round_index):
    names = [f"mapped-{round_index}-{index}" for index in range(FILE_COUNT)]
    for name in names:
        write_file(cluster.get_path(0, name), bytes(4096))
    # In a network outage each mount owns half of the files, since either may reconnect first.
    owner_indexes = [index % 2 if FAULT == "network" else 0 for index in range(FILE_COUNT)]
    owners = [cluster.start_child(store_repeatedly, cluster.get_path(index, name)) for index, name in zip(owner_indexes, names)]
    writers = [cluster.start_child(write_repeatedly, cluster.get_path(1 - index, name)) for index, name in zip(owner_indexes, names)]
    time.sleep(1)
    inject_fault(cluster)
    errors = [name for writer in writers for name in cluster.wait_for_result(writer)]
    for owner in owners:
        cluster.kill_child(owner)
    return errors


def run_scenario(cluster):
    errors = []
    for round_index in range(ROUND_COUNT):
        errors = run_round(cluster, round_index)
        if errors:
            break
        time.sleep(11)
    print(f"fault={FAULT} seconds={FAULT_SECONDS} rounds={round_index + 1} pwrite_errors={errors}")
    return int(bool(errors))


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
