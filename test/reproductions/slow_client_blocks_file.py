#!/usr/bin/python3
# reproduction: bug=core-5 set=long expected=pass
"""core-5: one large read or write over a 50 Mbit/s link keeps its file locked, and another mount's calls time out.

CALL is the slow mount's call, "read" or "write". CONTROL=1 makes that call on another file.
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

IS_CONTROL, CALL = get_option("CONTROL", 0), get_option("CALL", "read")
BYTES_PER_SECOND, CALL_SIZE, MAX_LATENCY_MS = 6_250_000, 256 << 20, 10_000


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


def make_large_call(path):
    descriptor = os.open(path, os.O_RDWR)
    if CALL == "read":
        return measure_calls(lambda: os.pread(descriptor, CALL_SIZE, 0), 0.001)
    return measure_calls(lambda: os.pwrite(descriptor, b"x" * CALL_SIZE, 0), 0.001)


def append_record(path):
    with open(path, "ab", buffering=0) as log:
        log.write(b"record\n")


def run_scenario(cluster):
    for name in ("shared", "other", "unrelated"):
        write_file(cluster.get_path(1, name))
        os.truncate(cluster.get_path(1, name), CALL_SIZE)
    children = {"large_" + CALL: cluster.start_child(make_large_call, cluster.get_path(0, "other" if IS_CONTROL else "shared"))}
    time.sleep(2)
    children["append"] = cluster.start_child(measure_calls, lambda: append_record(cluster.get_path(1, "shared")), 0.001)
    time.sleep(0.5)
    children["stat"] = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(1, "shared")), 0.001)
    children["unrelated_stat"] = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(1, "unrelated")), 38, 0.1)
    results = {name: cluster.wait_for_result(child) for name, child in children.items()}
    print(" ".join(f"{name}: max_ms={result['max']:.0f} errors={result['errors']};" for name, result in results.items()))
    del results["large_" + CALL]
    return int(any(result["errors"] or result["max"] > MAX_LATENCY_MS for result in results.values()))


try:
    cluster, listener = Cluster(2, 1, image_size=1 << 30), socket.create_server(("127.0.0.1", 0))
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
