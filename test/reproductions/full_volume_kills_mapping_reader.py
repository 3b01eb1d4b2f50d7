#!/usr/bin/python3
# reproduction: bug=mapping-3 set=long expected=pass
"""mapping-3: on a full volume, calls that need no space fail on a sparse file that is open O_RDWR.

Loads through a PROT_READ mapping and stores to a MAP_PRIVATE one give SIGBUS, as do stores to allocated
blocks of zeros. copy_file_range from it over allocated blocks gives ENOSPC.
CONTROL=1 does not fill the volume. LOCAL=1 makes the calls on the server's ext4 disk, outside the export.
"""
import mmap
import os
import sys
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL, IS_LOCAL, ALLOCATED_SIZE = get_option("CONTROL", 0), get_option("LOCAL", 0), 1 << 20


def fill_volume(path):
    descriptor, offset, size = os.open(path, os.O_CREAT | os.O_WRONLY), 0, 64 << 20
    while size >= 4096:
        try:
            os.posix_fallocate(descriptor, offset, size)
            offset += size
        except OSError:
            size //= 2
    os.close(descriptor)


def load_from_hole(directory):
    return mmap.mmap(os.open(directory + "sparse", os.O_RDWR), 0, prot=mmap.PROT_READ)[4 << 20] == 0


def store_to_private_mapping(directory):
    mmap.mmap(os.open(directory + "sparse", os.O_RDWR), 0, flags=mmap.MAP_PRIVATE)[4 << 20] = 1
    return True


def store_to_allocated_block(directory):
    mapping = mmap.mmap(os.open(directory + "sparse", os.O_RDWR), 0)
    mapping[ALLOCATED_SIZE // 2] = 1
    mapping.flush()
    return True


def copy_over_allocated_blocks(directory):
    try:
        return (
            os.copy_file_range(os.open(directory + "sparse", os.O_RDWR), os.open(directory + "target", os.O_RDWR), 1000, 8192, 10) == 1000
        )
    except OSError as error:
        return format_error(error)


def run_scenario(cluster):
    directory = cluster.directory + "/server0/disk/" if IS_LOCAL else cluster.get_path(0)
    write_file(directory + "sparse", bytes(ALLOCATED_SIZE))
    os.truncate(directory + "sparse", 8 << 20)
    write_file(directory + "target", b"t" * 65536)
    if not IS_CONTROL:
        fill_volume(directory + "filler")
    results = {
        call.__name__: cluster.wait_for_result(cluster.start_child(call, directory)) or "killed by a signal"
        for call in (load_from_hole, store_to_private_mapping, store_to_allocated_block, copy_over_allocated_blocks)
    }
    print(f"available_blocks={os.statvfs(directory).f_bavail} {results}")
    return int(any(result is not True for result in results.values()))


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
