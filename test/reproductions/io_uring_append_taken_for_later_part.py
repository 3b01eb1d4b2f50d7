#!/usr/bin/env python3
# reproduction: bug=rings-1 set=long expected=pass
"""rings-1, B9, E11, D2: an io_uring write with RWF_APPEND overwrites another client's append, if it follows a write of 1 MiB.

A program writes files of SIZES MiB from one buffer, with one queue and one request at a time. It then appends a record to the last
file, as does another client. The first mount is paused for 0.6 s, only to order the two appends. No pending entry is reused.
CONTROL=1 writes only the last file.
"""
import mmap
import os
import signal
import time

from deployment import IS_CONTROL, read_file, run_script
from io_uring_ring import OP_WRITE, Ring, get_address

BLOCK_SIZE, RECORD_SIZE, ROUND_COUNT = 1 << 20, 100, 4
SIZES = [int(size) * BLOCK_SIZE for size in os.environ.get("SIZES", "1,2,1").split(",")]


def append_concurrently(workstation, directory, other_directory):
    """Return the first byte of each record in the last file."""
    ring, buffer, record = Ring(), mmap.mmap(-1, max(SIZES)), bytearray(b"a" * RECORD_SIZE)
    os.mkdir(directory)
    descriptor = None
    for index, size in enumerate(SIZES[-1:] if IS_CONTROL else SIZES):
        if descriptor is not None:
            os.close(descriptor)
        descriptor = os.open(f"{directory}/{index}", os.O_WRONLY | os.O_CREAT)
        assert ring.run_request(OP_WRITE, descriptor, get_address(buffer), size, 0) == size
    os.fsync(descriptor)
    other_descriptor = os.open(f"{other_directory}/{index}", os.O_WRONLY | os.O_APPEND)
    workstation.process.send_signal(signal.SIGSTOP)
    if (pid := os.fork()) == 0:
        os._exit(os.write(other_descriptor, b"b" * RECORD_SIZE) != RECORD_SIZE)
    time.sleep(0.3)
    ring.queue_request(OP_WRITE, descriptor, get_address(record), RECORD_SIZE, 0, operation_flags=os.RWF_APPEND)
    ring.submit_requests()
    time.sleep(0.3)
    workstation.process.send_signal(signal.SIGCONT)
    assert ring.wait_for_results() == [RECORD_SIZE] and os.waitpid(pid, 0)[1] == 0
    for open_descriptor in descriptor, other_descriptor:
        os.fsync(open_descriptor)
        os.close(open_descriptor)
    return read_file(f"{other_directory}/{index}")[size::RECORD_SIZE].decode()


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    workstation = deployment.add_workstation()
    first, second = (host.mountpoint + "/data" for host in (workstation, deployment.add_workstation()))
    results = [append_concurrently(workstation, f"{first}/{index}", f"{second}/{index}") for index in range(ROUND_COUNT)]
    return any(sorted(records) != ["a", "b"] for records in results), f"records after the appends a and b: {results}"


run_script(main)
