#!/usr/bin/python3
# reproduction: bug=mount-6 set=long expected=pass
"""A partitioned mount serves old bytes from a read-only mapping long after another mount's write has returned.

Mount 1 reaches the server through a TCP proxy, which is then stopped with SIGSTOP. Mount 0 overwrites the mapped
files. The page lease should have dropped mount 1's pages within 3 s, so that every later access blocks or faults.
TRIGGER=many_files: mount 1 has 100 files mapped. TRIGGER=pending_fault: it has one file mapped, and another
process faults on an uncached earlier page of it. CONTROL=1 maps 50 files, or omits that fault.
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

TRIGGER, IS_CONTROL, PAGE_SIZE = get_option("TRIGGER", "many_files"), get_option("CONTROL", 0), 4096
FILE_COUNT = 1 if TRIGGER == "pending_fault" else 50 if IS_CONTROL else 100
OFFSET, OBSERVATION_TIME = 4 << 20, 12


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
        if TRIGGER == "pending_fault" and not IS_CONTROL and os.fork() == 0:
            mappings[0][0]
            os._exit(0)
        for index, mapping in enumerate(mappings):
            if os.fork() == 0:
                signal.alarm(OBSERVATION_TIME + 8)
                poll_mapping(mapping, last_stale_times, index)
        with contextlib.suppress(ChildProcessError):
            while os.wait():
                pass

    is_partitioned = multiprocessing.Event()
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
    return write_time - partition_time, stale_durations


try:
    with Cluster(2) as cluster:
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
