#!/usr/bin/python3
# reproduction: bug=traces-4 set=quick expected=pass
"""A user keeps a descriptor for good if the group is revoked between an open with O_TRUNC and its retransmission.

The proxy drops the reply to that open, and the connection. CONTROL=1 delays that reply until the revocation, and then delivers it.
"""
import asyncio
import multiprocessing
import os
import re
import signal
import socket
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1
USER_ID, GROUP_ID = 2001, 3001
is_armed, is_reply_held, is_revoked = (multiprocessing.RawValue("i", 0) for _ in range(3))
is_open, has_new_data = multiprocessing.Event(), multiprocessing.Event()


async def forward_stream(reader, writer, exported_path):
    """Hold a reply that follows the truncation of exported_path, which is None for requests."""
    while data := await reader.read(1 << 20):
        if exported_path and is_armed.value and not is_revoked.value and os.stat(exported_path).st_size == 0:
            is_reply_held.value = 1
            while not is_revoked.value:
                await asyncio.sleep(0.01)
            if not IS_CONTROL:
                break
        writer.write(data)
    writer.close()


async def serve_proxy(listener, host, port, exported_path):
    async def handle_connection(client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(host, port)
        streams = forward_stream(client_reader, server_writer, None), forward_stream(server_reader, client_writer, exported_path)
        await asyncio.gather(*streams, return_exceptions=True)

    await (await asyncio.start_server(handle_connection, sock=listener)).serve_forever()


def start_proxy(cluster, node, exported_path):
    """Restart node so that it reaches server0 through a proxy."""
    map_path = f"{cluster.directory}/{node}/map.toml"
    cluster_map = open(map_path).read()
    host, port = re.search(r"address = .([0-9.]+):([0-9]+)", cluster_map).groups()
    with socket.create_server((host, 0)) as listener:
        cluster.start_child(lambda: asyncio.run(serve_proxy(listener, host, port, exported_path)))
        proxy_port = listener.getsockname()[1]
    cluster.send_signal(node, signal.SIGKILL)
    write_file(map_path, cluster_map.replace(f"{host}:{port}", f"{host}:{proxy_port}").encode())
    cluster.run_command("start", node)


def write_group_file(path, members):
    write_file(path + ".new", f"root:x:0:\nuser:x:{USER_ID}:\nproject:x:{GROUP_ID}:{members}\n".encode())
    os.rename(path + ".new", path)


def try_call(function, *arguments):
    try:
        return repr(function(*arguments))
    except OSError as error:
        return format_error(error)


def use_file(path):
    os.setgroups([GROUP_ID])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    descriptor = os.open(path, os.O_RDWR | os.O_TRUNC)
    is_open.set()
    has_new_data.wait(30)
    return {
        "new_open": try_call(os.open, path, os.O_RDONLY),
        "read": try_call(os.pread, descriptor, 100, 0),
        "write": try_call(os.pwrite, descriptor, b"revoked", 0),
    }


def main():
    cluster = Cluster(2, image_size=1 << 30)
    passwd_path, group_path = cluster.local_directory + "/passwd", cluster.local_directory + "/group"
    write_file(passwd_path, f"root:x:0:0::/:/bin/sh\nuser:x:{USER_ID}:{USER_ID}::/:/bin/sh\n".encode())
    write_group_file(group_path, "user")
    cluster.options += ["--identity", "server", "--passwd-file", passwd_path, "--group-file", group_path]
    with cluster:
        start_proxy(cluster, "client0", cluster.directory + "/server0/disk/export/file")
        write_file(path := cluster.get_path(1, "file"), b"old")
        os.chown(path, 0, GROUP_ID)
        os.chmod(path, 0o660)
        is_armed.value = 1
        user = cluster.start_child(use_file, cluster.get_path(0, "file"))
        deadline = time.monotonic() + 20
        while not is_reply_held.value and time.monotonic() < deadline:
            time.sleep(0.01)
        write_group_file(group_path, "")
        is_revoked.value = 1
        if not is_reply_held.value or not is_open.wait(20):
            raise RuntimeError("the proxy has held no reply, or the open has failed")
        write_file(path, b"written after the revocation")
        has_new_data.set()
        results = cluster.wait_for_result(user)
    print(results)
    return int(set(results.values()) != {"EACCES"})


try:
    sys.exit(main())
except Exception as error:
    traceback.print_exc()
    print(f"setup_failed: {error!r}")
    sys.exit(2)
