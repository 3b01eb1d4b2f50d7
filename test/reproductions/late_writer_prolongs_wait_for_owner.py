#!/usr/bin/python3
# reproduction: bug=stops-4 set=long expected=seconds=3\d\.\d result=ETIMEDOUT
"""A pwrite still waits for over 30 s for a page owner that receives nothing, if a third client's write starts meanwhile.

A process on client 1 stores to a shared mapping. A proxy then holds back the server's data for client 1, where new calls go on starting.
Two processes of client 0 write to the file at once, and one of client 2 does so 15 s later. CONTROL=1 leaves that write out.
"""
import asyncio
import contextlib
import mmap
import multiprocessing
import os
import re
import signal
import socket
import threading
import time

from harness import Cluster, format_error, get_option, run_scenario_and_exit, write_file

IS_CONTROL, MAX_SECONDS, LATE_WRITE_DELAY = get_option("CONTROL", 0), 30, 15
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


def store_and_make_calls(path):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), mmap.PAGESIZE)
    mapping[0] = 1
    has_stored.set()
    for _ in range(60):
        threading.Thread(target=os.access, args=(path, os.R_OK)).start()
        time.sleep(0.25)
    time.sleep(100)


def measure_write(descriptor):
    start = time.monotonic()
    try:
        result = os.pwrite(descriptor, b"x", 1)
    except OSError as error:
        result = format_error(error)
    return time.monotonic() - start, result


def run_scenario():
    with Cluster(3) as cluster:
        start_proxy(cluster, "client1")
        write_file(cluster.get_path(0, "file"), bytes(mmap.PAGESIZE))
        descriptor, late_descriptor = (os.open(cluster.get_path(index, "file"), os.O_RDWR) for index in (0, 2))
        owner = cluster.start_child(store_and_make_calls, cluster.get_path(1, "file"))
        if not has_stored.wait(20):
            raise RuntimeError("client 1 has not stored within 20 s")
        is_partitioned.value = 1
        writers = [cluster.start_child(measure_write, descriptor) for _ in range(2)]
        if not IS_CONTROL:
            time.sleep(LATE_WRITE_DELAY)
            measure_write(late_descriptor)
        duration, result = max(cluster.wait_for_result(writer) for writer in writers)
        is_partitioned.value = 0
        for opened in descriptor, late_descriptor:
            with contextlib.suppress(OSError):
                os.close(opened)
        cluster.kill_child(owner)
    return duration > MAX_SECONDS, f"longest pwrite: seconds={duration:.1f} result={result}"


run_scenario_and_exit(run_scenario)
