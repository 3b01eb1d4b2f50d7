#!/usr/bin/python3
# reproduction: bug=records-3 set=long expected=pass
"""A page fault fails only after 37 s if the page's owner, on another mount, loses the server's replies.

The owner's mount goes on sending new requests until its silence timeout. CONTROL=1 makes no new requests there.
"""
import asyncio
import ctypes
import mmap
import multiprocessing
import os
import re
import signal
import socket
import sys
import threading
import time
import traceback

from harness import Cluster, get_option, write_file

PAGE_SIZE, MAX_CALL_SECONDS = 4096, 30
libc = ctypes.CDLL(None, use_errno=True)
is_partitioned = multiprocessing.RawValue("i", 0)


async def forward_stream(reader, writer, is_reply_stream):
    while data := await reader.read(1 << 20):
        while is_reply_stream and is_partitioned.value:
            await asyncio.sleep(0.05)
        writer.write(data)
    writer.close()


async def serve_proxy(listener, host, port):
    async def handle_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(host, port)
        streams = forward_stream(client_reader, server_writer, False), forward_stream(server_reader, client_writer, True)
        await asyncio.gather(*streams, return_exceptions=True)

    await (await asyncio.start_server(handle_connection, sock=listener)).serve_forever()


def start_proxy(cluster, node):
    """Restart node so that it reaches server0 through a proxy."""
    map_path = f"{cluster.directory}/{node}/map.toml"
    cluster_map = open(map_path).read()
    host, port = re.search(r"address = .([0-9.]+):([0-9]+)", cluster_map).groups()
    with socket.create_server((host, 0)) as listener:
        cluster.start_child(lambda: asyncio.run(serve_proxy(listener, host, port)))
        proxy_port = listener.getsockname()[1]
    cluster.send_signal(node, signal.SIGKILL)
    write_file(map_path, cluster_map.replace(f"{host}:{port}", f"{host}:{proxy_port}").encode())
    cluster.run_command("start", node)


def own_page(cluster):
    mapping = mmap.mmap(os.open(cluster.get_path(0, "file"), os.O_RDWR), PAGE_SIZE)
    mapping[0] = 1
    is_partitioned.value = 1
    while is_partitioned.value:
        time.sleep(0.5)
        if not get_option("CONTROL", 0):
            threading.Thread(target=os.path.exists, args=[cluster.get_path(0, str(time.monotonic()))], daemon=True).start()


def main():
    with Cluster(2, 1, image_size=1 << 30) as cluster:
        start_proxy(cluster, "client0")
        write_file(cluster.get_path(1, "file"), bytes(PAGE_SIZE))
        with open(cluster.get_path(1, "file"), "r+b") as file:
            mapping = mmap.mmap(file.fileno(), PAGE_SIZE)
        owner = cluster.start_child(own_page, cluster)
        while not is_partitioned.value:
            time.sleep(0.01)
        start = time.monotonic()
        count = libc.write(os.memfd_create("target"), ctypes.byref(ctypes.c_char.from_buffer(mapping)), 1)  # EFAULT in place of SIGBUS
        seconds, is_partitioned.value = time.monotonic() - start, 0
        cluster.wait_for_result(owner)
        mapping.close()
    print(f"fault_has_failed={count < 0} seconds={seconds:.1f}")
    return int(seconds > MAX_CALL_SECONDS)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
