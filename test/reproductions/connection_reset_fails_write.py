#!/usr/bin/python3
# reproduction: bug=history-13 set=long expected=pass
"""One connection reset makes a write to a file that other clients map fail with ETIMEDOUT within a second.

client1 and client2 store to a shared mapping, and client0 calls pwrite on the same file. client0's connection is reset four times
a second, and comes back within milliseconds. CONTROL=1 leaves the resets out.
"""
import contextlib
import mmap
import os
import queue
import signal
import socket
import sys
import threading
import time
import tomllib

from harness import Cluster, get_option, measure_calls, write_file

DURATION_SECONDS = 30


class Proxy:
    """A loopback TCP proxy from one client to server0."""

    def __init__(self, cluster):
        self.cluster, self.listener, self.sockets, self.reply_delay = cluster, socket.create_server(("127.0.0.1", 0)), [], 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            incoming = self.listener.accept()[0]
            with contextlib.suppress(OSError), open(self.cluster.directory + "/server0/config.toml", "rb") as config:
                host, port = tomllib.load(config)["listen"].split(":")
                outgoing = socket.create_connection((host, int(port)))
                self.sockets += [incoming, outgoing]
                for source, target in ((incoming, outgoing), (outgoing, incoming)):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    chunks = queue.SimpleQueue()
                    threading.Thread(target=self.receive_chunks, args=(source, chunks, source is outgoing), daemon=True).start()
                    threading.Thread(target=self.send_chunks, args=(target, chunks), daemon=True).start()
                continue
            incoming.close()

    def receive_chunks(self, source, chunks, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.reply_delay * is_reply, data))
        chunks.put((0, b""))

    def send_chunks(self, target, chunks):
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                target.sendall(chunk[1])
            target.shutdown(socket.SHUT_RDWR)

    def reset_connections(self):
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def store_bytes(cluster, client_index):
    mapping = mmap.mmap(os.open(cluster.get_path(client_index, "file"), os.O_RDWR), 4096)
    while True:
        mapping[client_index] ^= 1
        time.sleep(0.001)


def write_bytes(cluster):
    descriptor = os.open(cluster.get_path(0, "file"), os.O_WRONLY)
    return measure_calls(lambda: os.pwrite(descriptor, b"x", 100), DURATION_SECONDS, 0.001)


signal.alarm(150)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    cluster = Cluster(3)
    proxy = Proxy(cluster)
    with open(cluster.directory + "/cluster.toml", "w") as settings:
        settings.write(f"[proxies.client0]\nserver0 = '127.0.0.1:{proxy.listener.getsockname()[1]}'\n")
    with cluster:
        write_file(cluster.get_path(1, "file"), bytes(4096))
        mappers = [cluster.start_child(store_bytes, cluster, index) for index in (1, 2, 1, 2)]
        writer = cluster.start_child(write_bytes, cluster)
        for _ in range(4 * DURATION_SECONDS):
            time.sleep(0.25)
            if not get_option("CONTROL", 0):
                proxy.reset_connections()
        result = cluster.wait_for_result(writer)
        for mapper in mappers:
            cluster.kill_child(mapper)
    errors = result["errors"]
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"errors={errors} in {result['count']} writes; slowest_ms={result['max']}")
sys.exit(bool(errors))
