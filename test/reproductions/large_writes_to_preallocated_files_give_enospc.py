#!/usr/bin/env python3
# reproduction: bug=restores-5 set=long expected=pass
"""On a full XFS disk, concurrent writes above 1 MiB to preallocated files give ENOSPC; the same disk accepts them locally.

CONTROL=1 makes the same writes one at a time. WRITER_COUNT is 8. FILE_SYSTEM is xfs.
"""
import concurrent.futures
import os

from deployment import IS_CONTROL, run_script, try_call

WRITER_COUNT, WRITE_SIZE = int(os.environ.get("WRITER_COUNT", 8)), 4 << 20


def allocate_files(directory, prefix):
    descriptors = [os.open(f"{directory}/{prefix}{index}", os.O_CREAT | os.O_WRONLY) for index in range(WRITER_COUNT)]
    for descriptor in descriptors:
        os.posix_fallocate(descriptor, 0, WRITE_SIZE)
    return descriptors


def fill_disk(path):
    descriptor, offset, step = os.open(path, os.O_CREAT | os.O_WRONLY), 0, 64 << 20
    while step >= 4096:
        if try_call(os.posix_fallocate, descriptor, offset, step) == "ENOSPC":
            step //= 2
        else:
            offset += step
    os.close(descriptor)


def write_files(descriptors):
    with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else WRITER_COUNT) as executor:
        results = executor.map(lambda descriptor: try_call(os.write, descriptor, b"x" * WRITE_SIZE), descriptors)
    return [result for result in results if result != WRITE_SIZE]


def main(deployment):
    deployment.file_system, deployment.image_size = os.environ.get("FILE_SYSTEM", "xfs"), 1 << 30
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    directory = deployment.add_workstation().mountpoint + "/data"
    remote_descriptors, local_descriptors = allocate_files(directory, "frame"), allocate_files(server.disk, "local")
    fill_disk(directory + "/filler")
    remote_failures, local_failures = write_files(remote_descriptors), write_files(local_descriptors)
    for descriptor in remote_descriptors + local_descriptors:
        os.close(descriptor)
    return remote_failures != local_failures, f"failures of {WRITER_COUNT} writes: nelfs={remote_failures} local={local_failures}"


run_script(main)
