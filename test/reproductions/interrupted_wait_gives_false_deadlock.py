#!/usr/bin/python3
# reproduction: bug=traces-5 set=long expected=pass
"""F_SETLKW gives EDEADLK for a wait on another client that has already returned EINTR.

That client's requests are held for 2 s, which delays its cancellation. CONTROL=1 holds none.
"""
import asyncio
import ctypes
import errno
import fcntl
import multiprocessing
import os
import re
import signal
import socket
import struct
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

HOLD_SECONDS = 0 if get_option("CONTROL", 0) == 1 else get_option("HOLD_SECONDS", 2)
libc = ctypes.CDLL(None, use_errno=True)
hold_end, has_returned = multiprocessing.RawValue("d", 0), multiprocessing.Event()


async def forward_stream(reader, writer, is_request_stream):
    while data := await reader.read(1 << 20):
        if is_request_stream:
            await asyncio.sleep(hold_end.value - time.monotonic())
        writer.write(data)
    writer.close()


async def serve_proxy(listener, host, port):
    async def handle_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(host, port)
        streams = forward_stream(client_reader, server_writer, True), forward_stream(server_reader, client_writer, False)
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


def wait_for_lock(descriptor, offset):
    """Lock one byte, and do not repeat the call after EINTR."""
    has_failed = libc.fcntl(descriptor, fcntl.F_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, offset, 1, 0))
    return errno.errorcode[ctypes.get_errno()] if has_failed else "locked"


def wait_with_timeout(path):
    """Lock byte 0, wait for byte 1 until an alarm, and close the file a second later."""
    signal.signal(signal.SIGALRM, lambda *_: None)
    descriptor = os.open(path, os.O_RDWR)
    wait_for_lock(descriptor, 0)
    signal.alarm(3)
    timer_pid = os.fork()
    if timer_pid == 0:
        time.sleep(2.5)
        hold_end.value = time.monotonic() + HOLD_SECONDS
        os._exit(0)
    result = wait_for_lock(descriptor, 1)
    time.sleep(0.3)
    has_returned.set()
    time.sleep(1)
    os.close(descriptor)
    os.waitpid(timer_pid, 0)
    return result


def main():
    with Cluster(2, image_size=1 << 30) as cluster:
        start_proxy(cluster, "client0")
        write_file(cluster.get_path(1, "file"))
        descriptor = os.open(cluster.get_path(1, "file"), os.O_RDWR)
        wait_for_lock(descriptor, 1)
        waiter = cluster.start_child(wait_with_timeout, cluster.get_path(0, "file"))
        has_returned.wait(30)
        later_result = wait_for_lock(descriptor, 0)
        first_result = cluster.wait_for_result(waiter)
        os.close(descriptor)
    if first_result != "EINTR":
        raise RuntimeError(f"first_result={first_result}")
    print(f"first_result={first_result} later_result={later_result}")
    return int(later_result != "locked")


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
