#!/usr/bin/python3
# reproduction: bug=builds-3 set=long expected=pass
"""builds-3: dirty mappings of other files keep a partitioned mount from dropping its clean pages, so loads return old data.

Mount 1 reaches the server through a TCP proxy, which is then stopped with SIGSTOP. It has 20 files mapped read-only, and
then stores to the shared mappings of DIRTY other files of KIB each. Mount 0 overwrites and closes the 20 files.
The page lease should have dropped their pages within 3 s. CONTROL=1 maps the other files, and stores nothing.
"""
import asyncio
import contextlib
import mmap
import multiprocessing
import os
import re
import signal
import socket
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL, FILE_COUNT = get_option("CONTROL", 0), 20
DIRTY_COUNT, DIRTY_SIZE = get_option("DIRTY", 300), get_option("KIB", 256) << 10
OFFSET, OBSERVATION_TIME = 0, 12


async def forward_stream(reader, writer):
    while data := await reader.read(1 << 20):
        writer.write(data)
    writer.close()


async def serve_proxy(listener, host, port):
    async def handle_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(
            forward_stream(client_reader, server_writer), forward_stream(server_reader, client_writer), return_exceptions=True
        )

    await (await asyncio.start_server(handle_connection, sock=listener)).serve_forever()


def start_proxy(cluster, node):
    """Restart node so that it reaches server0 through a proxy, and return the proxy's process ID."""
    map_path = f"{cluster.directory}/{node}/map.toml"
    cluster_map = open(map_path).read()
    host, port = re.search(r"address = .([0-9.]+):([0-9]+)", cluster_map).groups()
    with socket.create_server((host, 0)) as listener:
        pid, _ = cluster.start_child(lambda: asyncio.run(serve_proxy(listener, host, port)))
        proxy_port = listener.getsockname()[1]
    cluster.send_signal(node, signal.SIGTERM)
    time.sleep(1)
    write_file(map_path, cluster_map.replace(f"{host}:{port}", f"{host}:{proxy_port}").encode())
    cluster.run_command("start", node)
    return pid


def map_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    assert mapping[OFFSET : OFFSET + 3] == b"old"
    return mapping


def poll_mapping(mapping, last_stale_times, index):
    """Record the start time of the latest load that returned the old bytes."""
    while True:
        start = time.monotonic()
        if mapping[OFFSET : OFFSET + 3] == b"old":
            last_stale_times[index] = start
        time.sleep(0.2)


def store_to_files(cluster, are_mapped, is_partitioned):
    mappings = []
    for index in range(DIRTY_COUNT):
        descriptor = os.open(cluster.get_path(1, f"dirty{index}"), os.O_CREAT | os.O_RDWR)
        os.ftruncate(descriptor, DIRTY_SIZE)
        mappings.append(mmap.mmap(descriptor, DIRTY_SIZE))
    for mapping in mappings:
        assert mapping[:] == bytes(DIRTY_SIZE)
    are_mapped.set()
    is_partitioned.wait()
    for mapping in [] if IS_CONTROL else mappings:
        mapping[:] = b"x" * DIRTY_SIZE
    signal.pause()


def measure_staleness(cluster):
    proxy_pid = start_proxy(cluster, "client1")
    writers = [os.open(cluster.get_path(0, f"file{index}"), os.O_CREAT | os.O_WRONLY) for index in range(FILE_COUNT)]
    for descriptor in writers:
        os.pwrite(descriptor, b"old", OFFSET)
    last_stale_times = multiprocessing.RawArray("d", FILE_COUNT)

    def read_files():
        mappings = [map_file(cluster.get_path(1, f"file{index}")) for index in range(FILE_COUNT)]
        os.kill(proxy_pid, signal.SIGSTOP)
        is_partitioned.set()
        for index, mapping in enumerate(mappings):
            if os.fork() == 0:
                signal.alarm(OBSERVATION_TIME + 8)
                poll_mapping(mapping, last_stale_times, index)
        with contextlib.suppress(ChildProcessError):
            while os.wait():
                pass

    is_partitioned, are_mapped = multiprocessing.Event(), multiprocessing.Event()
    storer = cluster.start_child(store_to_files, cluster, are_mapped, is_partitioned)
    assert are_mapped.wait(120), "mount 1 did not map its writable files within 120 s"
    reader = cluster.start_child(read_files)
    assert is_partitioned.wait(60), "mount 1 did not map the files within 60 s"
    partition_time = time.monotonic()
    for descriptor in writers:
        os.pwrite(descriptor, b"new", OFFSET)
        os.close(descriptor)
    write_time = time.monotonic()
    time.sleep(OBSERVATION_TIME)
    stale_durations = [last - write_time for last in last_stale_times if last > write_time]
    os.kill(proxy_pid, signal.SIGCONT)
    cluster.wait_for_result(reader)
    cluster.kill_child(storer)
    return write_time - partition_time, stale_durations


try:
    with Cluster(2, image_size=1 << 30) as cluster:
        write_duration, stale_durations = measure_staleness(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(
    f"stale_file_count={len(stale_durations)} of {FILE_COUNT}; writes and closes returned {write_duration:.1f} s after the partition began; "
    f"old bytes were read until {max(stale_durations, default=0):.1f} s after that (observed for {OBSERVATION_TIME} s)"
)
sys.exit(int(bool(stale_durations)))
