#!/usr/bin/python3
# reproduction: bug=history-5 set=long expected=pass
"""A retransmitted mutation returns before other clients have refreshed, so they use an old size or directory location.

client1's replies are delayed by 0.3 s, and its connection stays up. client0's connection is reset once during each of its calls.
After a rename has returned, client1 opens ../output from the moved working directory; after an append has returned,
client1 copies the file with sendfile. CONTROL=1 leaves the reset out.
"""
import contextlib
import os
import queue
import signal
import socket
import sys
import threading
import time
import tomllib

from harness import Cluster, get_option, write_file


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


def run_trial(cluster, index):
    """Return (whether ../output is the wrong file, whether sendfile is short). SIGUSR1 asks the parent for a reset in 0.1 s."""
    root = cluster.get_path(0, f"trial{index}")
    for name in ("old/work", "new"):
        os.makedirs(f"{root}/{name}")
    for name in ("old", "new"):
        write_file(f"{root}/{name}/output", name.encode())
    os.chdir(cluster.get_path(1, f"trial{index}/old/work"))
    reader, writer = os.open("../output", os.O_RDONLY), os.open(f"{root}/old/output", os.O_WRONLY | os.O_APPEND)
    time.sleep(1.5)
    os.kill(os.getppid(), signal.SIGUSR1)
    os.write(writer, b" and more")
    is_short = os.sendfile(os.memfd_create("output"), reader, 3, 100) != 9
    time.sleep(2)
    os.kill(os.getppid(), signal.SIGUSR1)
    os.rename(f"{root}/old/work", f"{root}/new/work")
    with open("../output", "rb") as file:
        return file.read() != b"new", is_short


signal.alarm(150)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    cluster = Cluster(2)
    proxies = [Proxy(cluster) for _ in range(2)]
    with open(cluster.directory + "/cluster.toml", "w") as settings:
        for index, proxy in enumerate(proxies):
            settings.write(f"[proxies.client{index}]\nserver0 = '127.0.0.1:{proxy.listener.getsockname()[1]}'\n")

    def start_reset(*_):
        return threading.Timer(0.1, proxies[0].reset_connections).start()

    signal.signal(signal.SIGUSR1, signal.SIG_IGN if get_option("CONTROL", 0) else start_reset)
    with cluster:
        proxies[1].reply_delay = 0.3
        results = [cluster.wait_for_result(cluster.start_child(run_trial, cluster, index)) for index in range(3)]
    wrong_directory_count, short_copy_count = map(sum, zip(*results))
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"wrong_directory_count={wrong_directory_count} short_copy_count={short_copy_count} of {len(results)} each")
sys.exit(wrong_directory_count + short_copy_count > 0)
