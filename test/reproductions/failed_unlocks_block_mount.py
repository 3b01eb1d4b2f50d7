#!/usr/bin/python3
# reproduction: bug=records-2 set=long expected=pass
"""After an outage, every call of a mount waits while its failed unlocks are repeated one at a time.

A process with LOCK_COUNT locked files exits during the outage. The link then has a round trip of 40 ms.
CONTROL=1 keeps that process until after the measurement.
"""
import asyncio
import fcntl
import multiprocessing
import os
import re
import signal
import socket
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

LOCK_COUNT, ROUND_TRIP_SECONDS, MAX_CALL_SECONDS = get_option("LOCK_COUNT", 900), 0.04, 30
reply_delay = multiprocessing.RawValue("d", 0)


async def forward_stream(reader, writer, is_reply_stream):
    while data := await reader.read(1 << 20):
        if is_reply_stream and reply_delay.value:
            asyncio.get_running_loop().call_later(reply_delay.value, writer.write, data)
        else:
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


def hold_locks(cluster, barrier):
    for index in range(LOCK_COUNT):
        fcntl.lockf(os.open(cluster.get_path(0, f"lock{index}"), os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
    barrier.wait()
    signal.pause()


def main():
    with Cluster(1, 1, image_size=1 << 30) as cluster:
        start_proxy(cluster, "client0")
        path, barrier = cluster.get_path(0, "file"), multiprocessing.Barrier(2)
        write_file(path)
        holder = cluster.start_child(hold_locks, cluster, barrier)
        barrier.wait(60)
        cluster.send_signal("server0", signal.SIGSTOP)
        try:
            os.path.exists(path)  # it times out, so later calls fail at once
            if not get_option("CONTROL", 0):
                cluster.kill_child(holder)
            reply_delay.value = ROUND_TRIP_SECONDS
        finally:
            cluster.send_signal("server0", signal.SIGCONT)
        exists = False
        while not exists:
            time.sleep(0.01)
            start = time.monotonic()
            exists = os.path.exists(path)
        seconds = time.monotonic() - start
    print(f"first_successful_stat_seconds={seconds:.1f}")
    return int(seconds > MAX_CALL_SECONDS)


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
