#!/usr/bin/python3
# reproduction: bug=mount-1 set=long expected=lost_page_count=[1-9]
"""mount-1: an O_DIRECT read from a local disk into a shared mapping loses pages while another process maps that file."""
import mmap
import os
import sys
import time
import traceback

from harness import Cluster, write_file


def map_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        mmap.mmap(descriptor, 0, prot=mmap.PROT_READ).close()
        time.sleep(0.001)


def copy_file(source_path, target_path):
    with mmap.mmap(os.open(target_path, os.O_RDWR), 0) as mapping:
        count = os.preadv(os.open(source_path, os.O_RDONLY | os.O_DIRECT), [mapping], 0)
        mapping.flush()
    return count


def run_scenario(cluster):
    # The server's disk, outside the export, is the local disk.
    source_path, content = cluster.directory + "/server0/disk/source", os.urandom(64 << 20)
    write_file(source_path, content)
    write_file(cluster.get_path(0, "target"), bytes(len(content)))
    cluster.start_child(map_repeatedly, cluster.get_path(0, "target"))
    time.sleep(0.5)
    assert cluster.wait_for_result(cluster.start_child(copy_file, source_path, cluster.get_path(0, "target"))) == len(content)
    with open(cluster.get_path(1, "target"), "rb") as target:
        lost_count = sum(target.read(4096) != content[offset : offset + 4096] for offset in range(0, len(content), 4096))
    return lost_count > 0, f"lost_page_count={lost_count}"


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
