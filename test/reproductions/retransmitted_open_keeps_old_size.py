#!/usr/bin/python3
# reproduction: bug=faults-1 set=long expected=pass
"""faults-1: after a server kill, a retransmitted open with O_CREAT or O_TRUNC gives the kernel the size of its first execution.

The server dies before client0 has the reply to its open. client1 appends while client0 reconnects. Once both calls have returned,
client0 copies the file from that descriptor. OPEN_FILE_COUNT other files are open for writing on client0.
CONTROL=1 resets client0's connection instead of killing the server. TRUNCATE=0 creates the file instead of truncating it.
"""
import concurrent.futures
import contextlib
import os
import signal
import socket
import sys
import threading
import time
import tomllib
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
IS_TRUNCATING = get_option("TRUNCATE", 1)
OPEN_FILE_COUNT = get_option("OPEN_FILE_COUNT", 100)
TRIAL_COUNT = get_option("TRIAL_COUNT", 3)
STALE_TIMEOUT = get_option("STALE_TIMEOUT", 4.0)
RECORD = b"record from client1\n"


class Proxy:
    """A loopback TCP proxy from client0 to server0, which delays replies by reply_delay."""

    def __init__(self, cluster):
        self.cluster, self.listener, self.sockets, self.reply_delay = cluster, socket.create_server(("127.0.0.1", 0)), [], 0
        self.is_accepting = threading.Event()
        self.is_accepting.set()
        with open(cluster.directory + "/cluster.toml", "a") as settings:
            settings.write(f"[proxies.client0]\nserver0 = '127.0.0.1:{self.listener.getsockname()[1]}'\n")
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            incoming = self.listener.accept()[0]
            self.is_accepting.wait()
            with contextlib.suppress(OSError), open(self.cluster.directory + "/server0/config.toml", "rb") as config:
                host, port = tomllib.load(config)["listen"].split(":")
                outgoing = socket.create_connection((host, int(port)))
                self.sockets += [incoming, outgoing]
                for source, target in ((incoming, outgoing), (outgoing, incoming)):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.forward_data, args=(source, target, source is outgoing), daemon=True).start()
                continue
            incoming.close()

    def forward_data(self, source, target, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(self.reply_delay * is_reply)
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def reset_connections(self):
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def is_empty_file(path):
    return os.path.exists(path) and os.stat(path).st_size == 0


def append_record(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, RECORD)
    os.close(descriptor)


def run_trial(cluster, proxy, name):
    """Return for how many seconds after both calls sendfile omits RECORD, up to STALE_TIMEOUT."""
    other_path = cluster.get_path(1, name)
    if IS_TRUNCATING:
        write_file(other_path, b"old")
    proxy.reply_delay = 0.3
    with concurrent.futures.ThreadPoolExecutor() as executor:
        opening = executor.submit(os.open, cluster.get_path(0, name), os.O_RDWR | os.O_CREAT | os.O_TRUNC * IS_TRUNCATING)
        while not is_empty_file(other_path):
            time.sleep(0.01)
        proxy.is_accepting.clear()
        proxy.reset_connections()
        proxy.reply_delay = 0.05
        try:
            if not IS_CONTROL:
                cluster.send_signal("server0", signal.SIGKILL)
                cluster.run_command("start", "server0")
            os.stat(cluster.get_path(1))
            appending = executor.submit(append_record, other_path)
            time.sleep(0.2)
        finally:
            proxy.is_accepting.set()
        descriptor = opening.result()
        appending.result()
    proxy.reply_delay = 0
    start = time.monotonic()
    if os.pread(descriptor, 100, 0) != RECORD:
        raise RuntimeError("pread does not return the record")
    copy, stale_seconds = os.memfd_create("copy"), 0
    while os.sendfile(copy, descriptor, 0, 100) != len(RECORD) and stale_seconds < STALE_TIMEOUT:
        time.sleep(0.05)
        stale_seconds = round(time.monotonic() - start, 2)
    os.close(copy)
    os.close(descriptor)
    return stale_seconds


def run_scenario(cluster, proxy):
    descriptors = [os.open(cluster.get_path(0, f"other{index}"), os.O_CREAT | os.O_WRONLY) for index in range(OPEN_FILE_COUNT)]
    stale_seconds = [run_trial(cluster, proxy, f"log{index}") for index in range(TRIAL_COUNT)]
    for descriptor in descriptors:
        os.close(descriptor)
    print(f"seconds_with_empty_sendfile={stale_seconds} limit={STALE_TIMEOUT}")
    return int(any(stale_seconds))


try:
    cluster = Cluster(2, 1, image_size=1 << 30)
    proxy = Proxy(cluster)
    with cluster:
        exit_status = run_scenario(cluster, proxy)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
