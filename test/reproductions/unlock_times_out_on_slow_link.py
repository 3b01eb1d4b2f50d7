#!/usr/bin/python3
# reproduction: bug=mapping-11 set=long expected=pass
"""mapping-11: futimens or an unlock with many dirty mapped pages gives ETIMEDOUT over a slow link, with a healthy server.

Client 0 sends at BYTES_PER_SECOND (8 Mbit/s). It stores to MEBIBYTES of a mapping under flock, and calls futimens, while another
process calls stat on an unrelated file. CALL=unlock unlocks instead. CONTROL=1 calls msync first.
"""
import contextlib
import fcntl
import mmap
import os
import socket
import sys
import threading
import time
import tomllib
import traceback

from harness import Cluster, get_option, measure_calls, write_file

IS_CONTROL, CALL = get_option("CONTROL", 0), get_option("CALL", "utime")
BYTES_PER_SECOND, FILE_SIZE = get_option("BYTES_PER_SECOND", 1_000_000), get_option("MEBIBYTES", 48) << 20


def run_proxy(listener, cluster):
    """Relay the connections of client0. All of them share BYTES_PER_SECOND toward the server."""
    link_locks = threading.Lock(), threading.Lock()

    def relay_data(source, target, link_lock):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                with link_lock:
                    time.sleep(len(data) / BYTES_PER_SECOND if link_lock is link_locks[0] else 0)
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


def store_and_unlock(cluster):
    descriptor = os.open(cluster.get_path(0, "file"), os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, 0)
    mapping[::4096]
    mapping[::4096] = b"b" * (FILE_SIZE // 4096)
    observer = cluster.start_child(measure_calls, lambda: os.stat(cluster.get_path(0, "unrelated")), 45, 0.1)
    results = {"msync": measure_calls(mapping.flush, 0.001, 0.01)} if IS_CONTROL else {}
    results[CALL] = measure_calls(lambda: fcntl.flock(descriptor, fcntl.LOCK_UN) if CALL == "unlock" else os.utime(descriptor), 0.001, 0.01)
    results["unrelated_stat"] = cluster.wait_for_result(observer)
    return results


def run_scenario(cluster):
    write_file(cluster.get_path(1, "file"), b"a" * FILE_SIZE)
    write_file(cluster.get_path(1, "unrelated"))
    results = cluster.wait_for_result(cluster.start_child(store_and_unlock, cluster))
    print(" ".join(f"{name}: max_ms={result['max']:.0f} errors={result['errors']};" for name, result in results.items()))
    return int(any(result["errors"] for result in results.values()))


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
