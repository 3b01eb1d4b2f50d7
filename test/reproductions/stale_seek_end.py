#!/usr/bin/python3
# reproduction: bug=14-2 set=long expected=pass
"""lseek(SEEK_END) on a mount whose replies are delayed by 2 ms, while it also runs stat and another mount appends."""
import asyncio
import multiprocessing
import os
import re
import signal
import sys
import time

from harness import Cluster, get_option, write_file

PROXY_PORT, REPLY_DELAY = 19555, 0.002


async def forward_stream(reader, writer, delay):
    while data := await reader.read(1 << 20):
        asyncio.get_running_loop().call_later(delay, writer.write, data)


async def serve_proxy(host, port):
    async def handle_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(
            forward_stream(client_reader, server_writer, 0),
            forward_stream(server_reader, client_writer, REPLY_DELAY),
            return_exceptions=True,
        )

    await (await asyncio.start_server(handle_connection, host, PROXY_PORT)).serve_forever()


def append_bytes(path, returned_size):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        returned_size.value += os.write(descriptor, b"x")


def stat_repeatedly(path):
    while True:
        os.stat(path)


with Cluster(get_option("CLIENTS", 20)) as cluster:
    map_path = cluster.directory + "/client1/map.toml"
    cluster_map = open(map_path).read()
    host, port = re.search(r"address = .([0-9.]+):([0-9]+)", cluster_map).groups()
    cluster.start_child(lambda: asyncio.run(serve_proxy(host, port)))
    cluster.send_signal("client1", signal.SIGTERM)
    time.sleep(1)
    write_file(map_path, cluster_map.replace(f"{host}:{port}", f"{host}:{PROXY_PORT}").encode())
    cluster.run_command("start", "client1")
    write_file(cluster.get_path(0, "log"))
    idle_descriptors = [os.open(cluster.get_path(index, "log"), os.O_RDONLY) for index in range(2, cluster.client_count)]
    returned_size = multiprocessing.RawValue("q")
    cluster.start_child(append_bytes, cluster.get_path(0, "log"), returned_size)
    cluster.start_child(stat_repeatedly, cluster.get_path(1, "log"))
    call_count, stale_count, end = 0, 0, time.monotonic() + 30
    while time.monotonic() < end:
        descriptor = os.open(cluster.get_path(1, "log"), os.O_RDONLY)
        minimum_size = returned_size.value
        stale_count += os.lseek(descriptor, 0, os.SEEK_END) < minimum_size
        call_count += 1
        os.close(descriptor)
    for descriptor in idle_descriptors:
        os.close(descriptor)
print(f"stale_count={stale_count} of {call_count}")
sys.exit(stale_count > 0)
