#!/usr/bin/python3
# reproduction: bug=realwork-3 set=quick expected=pass
"""realwork-3: stores to holes are lost without an error if another file fills the volume before their writeback."""
import ctypes
import errno
import mmap
import os
import sys
import traceback

from harness import Cluster


def store_and_fill(path, filler_path, size):
    """Use the mapping without a descriptor, as a linker does."""
    libc, descriptor = ctypes.CDLL(None), os.open(path, os.O_RDWR | os.O_CREAT)
    libc.mmap.restype = ctypes.c_void_p
    os.ftruncate(descriptor, size)
    address = libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    ctypes.memset(address, ord("s"), size)
    usage = os.statvfs(path)
    try:
        os.posix_fallocate(os.open(filler_path, os.O_WRONLY | os.O_CREAT), 0, usage.f_bavail * usage.f_frsize - size // 4)
    except OSError as error:
        if error.errno != errno.ENOSPC:  # which a local disk gives too
            raise
    return libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(size))


def run_as_user(*arguments):
    os.setgroups([])
    os.setgid(65534)
    os.setuid(65534)
    return store_and_fill(*arguments)


def run_scenario(cluster):
    size, filler_path = 16 << 20, cluster.get_path(1, "filler")
    if os.environ.get("FILLER") == "local":  # on the server's disk, outside the export
        os.mkdir(local_directory := cluster.directory + "/server0/disk/local")
        for directory in cluster.directory + "/server0", cluster.directory + "/server0/disk":
            os.chmod(directory, 0o755)
        os.chmod(local_directory, 0o777)
        filler_path = local_directory + "/filler"
    assert cluster.wait_for_result(cluster.start_child(run_as_user, cluster.get_path(0, "file"), filler_path, size)) == 0
    with open(cluster.get_path(1, "file"), "rb") as stored:
        lost_size = size - stored.read().count(b"s")
    return lost_size > 0, f"lost_size={lost_size}"


try:
    with Cluster(2, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
