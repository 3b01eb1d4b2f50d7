#!/usr/bin/python3
# reproduction: bug=mounts-3 set=long expected=pass
"""mounts-3: a pwrite waits for over 30 s if the owner of the file's pages can send to the server, but receives nothing.

A process on client 1 stores to a shared mapping. A proxy then holds back the server's data for client 1, where new calls go on starting.
Two processes of client 0, whose link is healthy, write to the file.
CONTROL=1 holds back both directions.
"""
import asyncio
import mmap
import multiprocessing
import os
import re
import signal
import socket
import threading
import time

from harness import Cluster, get_option, measure_calls, run_scenario_and_exit, write_file

IS_CONTROL, MAX_SECONDS = get_option("CONTROL", 0), 30
is_partitioned, has_stored = multiprocessing.RawValue("i", 0), multiprocessing.Event()


async def forward_stream(reader, writer, is_affected):
    while data := await reader.read(1 << 20):
        while is_affected and is_partitioned.value:
            await asyncio.sleep(0.01)
        writer.write(data)
    writer.close()


async def serve_proxy(listener, host, port):
    async def handle_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(host, port)
        streams = forward_stream(client_reader, server_writer, IS_CONTROL), forward_stream(server_reader, client_writer, True)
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


def store_and_make_calls(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), mmap.PAGESIZE)
    mapping[0] = 1
    has_stored.set()
    for _ in range(60):
        threading.Thread(target=os.access, args=(path, os.R_OK)).start()
        time.sleep(0.25)
    time.sleep(100)


def run_scenario():
    with Cluster(2) as cluster:
        start_proxy(cluster, "client1")
        write_file(cluster.get_path(0, "file"), bytes(mmap.PAGESIZE))
        with open(cluster.get_path(0, "file"), "r+b") as file:
            owner = cluster.start_child(store_and_make_calls, cluster.get_path(1, "file"))
            if not has_stored.wait(20):
                raise RuntimeError("client 1 has not stored within 20 s")
            is_partitioned.value = 1
            writers = [cluster.start_child(measure_calls, lambda: os.pwrite(file.fileno(), b"x", 1), 0.001) for _ in range(2)]
            result = max((cluster.wait_for_result(writer) for writer in writers), key=lambda measured: measured["max"])
            is_partitioned.value = 0
        cluster.kill_child(owner)
    return result["max"] > 1000 * MAX_SECONDS, f"longest pwrite: seconds={result['max'] / 1000:.1f} errors={result['errors']}"


run_scenario_and_exit(run_scenario)
