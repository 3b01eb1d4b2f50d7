#!/usr/bin/python3
# reproduction: bug=journal-5 set=quick expected=pass
"""Damage to the last log batch drops an fsynced write without any error.

The only client loses power with the server. CONTROL=1 leaves the log undamaged.
A refusal to start counts as fixed.
"""
import os
import signal
import struct
import sys
import traceback

from harness import Cluster, get_option

is_control = get_option("CONTROL", 0)
BLOCK_SIZE = 4096
DATA = b"acknowledged by fsync\n"


def damage_last_batch(log_path):
    with open(log_path, "r+b") as log:
        ring = log.read()
        offsets = [offset for offset in range(BLOCK_SIZE, len(ring), BLOCK_SIZE) if ring[offset : offset + 4] == b"NBAT"]
        last_offset = max(offsets, key=lambda offset: struct.unpack_from("<Q", ring, offset + 16))
        data_offset = ring.index(DATA, last_offset, last_offset + BLOCK_SIZE)  # raises if a later batch was flushed
        log.seek(data_offset)
        log.write(bytes([DATA[0] ^ 1]))
        log.flush()
        os.fsync(log.fileno())


def run_case(cluster):
    signal.alarm(120)
    descriptor = os.open(cluster.get_path(0, "result"), os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, DATA)
    os.fsync(descriptor)
    os.close(descriptor)
    cluster.send_signal("server0", signal.SIGSTOP)
    cluster.send_signal("client0", signal.SIGKILL)
    cluster.run_command("power-loss", "server0")
    if not is_control:
        damage_last_batch(cluster.directory + "/server0/disk/state/log")
    if cluster.run_command("start", "server0", check=False).returncode:
        return "refused"
    cluster.run_command("start", "client0")
    try:
        with open(cluster.get_path(0, "result")) as result:
            return result.read()
    except FileNotFoundError:
        return "ENOENT"


def main():
    with Cluster(client_count=1, image_size=512 << 20) as cluster:
        content = cluster.wait_for_result(cluster.start_child(run_case, cluster))
    assert content is not None
    print(f"expected {DATA.decode()!r} or a refusal to start; actual {content!r}")
    return int(content not in (DATA.decode(), "refused"))


try:
    exit_code = main()
except Exception:
    traceback.print_exc()
    print("set-up failed")
    exit_code = 2
sys.exit(exit_code)
