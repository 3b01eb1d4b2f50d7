#!/usr/bin/python3
# reproduction: bug=commands-4 set=long expected=pass
"""commands-4 (B6, F1): while a slow mount reads a large file, other mounts get ENOSPC for data that fits on the volume.

One mount reads 200 MiB in one call over a 100 Mbit/s link. Another appends a record to that file, and then writes
a new file that needs 75% of the free space. CONTROL=1 leaves the append out.
"""
import contextlib
import hashlib
import os
import socket
import sys
import threading
import time
import tomllib
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
BYTES_PER_SECOND, CALL_SIZE, BLOCK_SIZE = 12_500_000, 200 << 20, 1 << 20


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


def hash_large_read(path):
    return hashlib.sha256(os.pread(os.open(path, os.O_RDONLY), CALL_SIZE, 0)).hexdigest()


def get_free_size(path):
    usage = os.statvfs(path)
    return usage.f_bavail * usage.f_frsize


def write_blocks(path, block_count):
    """Return "ok", or the errno name and the number of MiB written."""
    with open(path, "wb", buffering=0) as output:
        for index in range(block_count):
            try:
                output.write(b"x" * BLOCK_SIZE)
            except OSError as error:
                return f"{format_error(error)} after {index} MiB"
    return "ok"


def run_scenario(cluster):
    content = os.urandom(CALL_SIZE)
    write_file(cluster.get_path(1, "shared"), content)
    free_size = get_free_size(cluster.get_path(1))
    reader = cluster.start_child(hash_large_read, cluster.get_path(0, "shared"))
    time.sleep(2)
    if not IS_CONTROL:
        with open(cluster.get_path(1, "shared"), "ab", buffering=0) as output:
            output.write(b"record\n")
    block_count = free_size * 3 // 4 // BLOCK_SIZE
    result = write_blocks(cluster.get_path(1, "unrelated"), block_count)
    is_read_correct = cluster.wait_for_result(reader) == hashlib.sha256(content).hexdigest()
    print(f"writing {block_count} MiB with {free_size // BLOCK_SIZE} MiB free: {result}; is_read_correct={is_read_correct}")
    return int(result != "ok" or not is_read_correct)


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
