#!/usr/bin/python3
# reproduction: bug=redo-4 set=long expected=pass
"""redo-4: a slow client's large read still locks its file for the whole transfer if a non-root user makes lookups meanwhile.

The server's snapshot fails with EACCES in about half of the rounds. CONTROL=1 makes those lookups as root.
"""
import contextlib
import os
import socket
import sys
import threading
import time
import tomllib
import traceback

from harness import Cluster, get_option, measure_calls, write_file

IS_CONTROL, ROUND_COUNT = get_option("CONTROL", 0), get_option("ROUND_COUNT", 6)
BYTES_PER_SECOND, CALL_SIZE, MAX_LATENCY_MS = 6_250_000, 64 << 20, 6_000


def run_proxy(listener, cluster):
    """Relay the connections of client0. All of them share BYTES_PER_SECOND in each direction."""
    link_locks = threading.Lock(), threading.Lock()

    def relay_data(source, target, link_lock):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                with link_lock:
                    time.sleep(len(data) / BYTES_PER_SECOND)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    while True:
        incoming, _ = listener.accept()
        try:
            with open(cluster.directory + "/server0/config.toml", "rb") as config:
                host, port = tomllib.load(config)["listen"].split(":")
            outgoing = socket.create_connection((host, int(port)))
        except OSError:
            incoming.close()
            continue
        for arguments in ((incoming, outgoing, link_locks[0]), (outgoing, incoming, link_locks[1])):
            arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=relay_data, args=arguments, daemon=True).start()


def read_range(path):
    return len(os.pread(os.open(path, os.O_RDONLY), CALL_SIZE, 0))


def stat_repeatedly(path):
    if not IS_CONTROL:
        os.setgroups([])
        os.setgid(1000)
        os.setuid(1000)
    return measure_calls(lambda: os.stat(path), 6)


def append_record(path):
    with open(path, "ab", buffering=0) as log:
        log.write(b"record\n")


def run_scenario(cluster):
    for name in ("shared", "unrelated"):
        write_file(cluster.get_path(1, name))
        os.truncate(cluster.get_path(1, name), CALL_SIZE)
    latencies_ms = []
    while len(latencies_ms) < ROUND_COUNT and max(latencies_ms, default=0) < MAX_LATENCY_MS:
        children = [cluster.start_child(read_range, cluster.get_path(0, "shared"))]
        children += [cluster.start_child(stat_repeatedly, cluster.get_path(0, "unrelated")) for _ in range(12)]
        time.sleep(1)
        start = time.monotonic()
        append_record(cluster.get_path(1, "shared"))
        latencies_ms.append(round(1000 * (time.monotonic() - start)))
        for child in children:
            cluster.wait_for_result(child)
    errors = [line[line.index("error=") :] for line in cluster.read_log("server0").splitlines() if "could not be copied" in line]
    print(f"append_ms={latencies_ms} server_errors={errors}")
    return int(max(latencies_ms) >= MAX_LATENCY_MS)


try:
    cluster, listener = Cluster(2, 1, ["--identity", "client"], image_size=1 << 30), socket.create_server(("127.0.0.1", 0))
    with open(cluster.directory + "/cluster.toml", "a") as settings:
        settings.write(f"[proxies.client0]\nserver0 = '127.0.0.1:{listener.getsockname()[1]}'\n")
    cluster.start_child(run_proxy, listener, cluster)
    with cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
