#!/usr/bin/env python3
# reproduction: bug=builds-2 set=long expected=pass
"""builds-2: the watchdog of an upgraded mount does not know the inherited pages, so the mount's death leaves them cached for ever.

ws1 maps FILES files read-only, and has stores in the mappings of DIRTY others.
Its new process is killed, ws2 then overwrites each of the former, and ws1 reads them with sendfile.
Expected: an error or the new data.
SIGKILL follows the success of `nelfs upgrade` at once. CONTROL=1 sends SIGKILL 3 s after the upgrade.
"""
import collections
import concurrent.futures
import mmap
import os
import re
import resource
import signal
import subprocess
import time

from deployment import IS_CONTROL, run_script, try_call, write_file

FILE_COUNT, DIRTY_COUNT = int(os.environ.get("FILES", 200)), int(os.environ.get("DIRTY", 200))
DIRTY_SIZE = 256 << 10


def kill_successor(upgrade):
    successor = int(re.search(r"process (\d+) took over", upgrade.stdout.readline())[1])
    time.sleep(3 if IS_CONTROL else 0)
    os.kill(successor, signal.SIGKILL)
    upgrade.communicate(timeout=60)


def read_with_sendfile(descriptor):
    with open(os.memfd_create("output"), "rb") as output:
        return os.pread(output.fileno(), os.sendfile(output.fileno(), descriptor, 0, 3), 0).decode()


def main(deployment):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "projects", server.get_location("projects", creates=True))
    reader, writer = deployment.add_workstation(), deployment.add_workstation()

    def write_files(data):
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda index: write_file(f"{writer.mountpoint}/projects/{index}", data), range(FILE_COUNT)))

    write_files(b"old")
    # The command is started first, since its execve would close a copy of each descriptor.
    upgrade = subprocess.Popen(
        ["sh", "-c", 'read -r line; exec "$@"', "sh", deployment.binary, "upgrade", reader.mountpoint],
        env=reader.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    descriptors = [os.open(f"{reader.mountpoint}/projects/{index}", os.O_RDONLY) for index in range(FILE_COUNT)]
    mappings = [mmap.mmap(descriptor, 3, prot=mmap.PROT_READ) for descriptor in descriptors]
    assert all(mapping[:] == b"old" for mapping in mappings)
    for index in range(DIRTY_COUNT):
        descriptor = os.open(f"{reader.mountpoint}/projects/dirty{index}", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, DIRTY_SIZE)
        mappings.append(mmap.mmap(descriptor, DIRTY_SIZE))
    for mapping in mappings[FILE_COUNT:]:
        mapping[:] = b"x" * DIRTY_SIZE
    print(file=upgrade.stdin, flush=True)
    kill_successor(upgrade)
    write_files(b"new")
    time.sleep(3)
    results = [try_call(read_with_sendfile, descriptor) for descriptor in descriptors]
    line = f"sendfile after the overwrite: {dict(collections.Counter(results))}"
    if "old" in results:
        line += f"; a load from such a file's mapping gives {mappings[results.index('old')][:]}"
    return "old" in results, line


run_script(main)
