#!/usr/bin/env python3
# reproduction: bug=realwork-4 set=long expected=pass
"""stat(2) and sendfile(2) ignore stores to a shared mapping that still exists. tar --sparse archives
zeros, rsync -a and make skip the changed file, and shutil.copyfile on another mount copies zeros.
Each exits with 0, and read(2) returns the new data.

Usage: backup_of_mapped_file_has_zeros.py NELFS_BINARY. CONTROL=1 calls msync after the stores.
"""
import mmap
import os
import shutil
import subprocess
import sys
import time

from harness import Cluster, get_option

DATA = os.urandom(1 << 20)


def store_and_wait(path, ready_descriptor):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, len(DATA))
    mapping[:] = DATA
    if get_option("CONTROL", 0):
        mapping.flush()
    os.write(ready_descriptor, b"1")
    time.sleep(120)


def run_tool(*arguments, **options):
    return subprocess.run(arguments, stdout=subprocess.PIPE, check=True, timeout=60, **options).stdout


def read_file(path):
    with open(path, "rb") as source:
        return source.read()


def copy_with_tar(path, _):
    return run_tool("tar", "-xOf", "-", input=run_tool("tar", "--sparse", "-C", os.path.dirname(path), "-cf", "-", os.path.basename(path)))


def copy_with_rsync(path, backup_path):
    run_tool("rsync", "-a", "--modify-window=-1", path, backup_path)
    return read_file(backup_path)


def copy_with_make(path, backup_path):
    run_tool("make", "-f", "-", input=f"{backup_path}: {path}\n\tcat $< > $@\n".encode())
    return read_file(backup_path)


def copy_with_shutil(path, backup_path):
    return read_file(shutil.copyfile(path, backup_path))


def list_wrong_copies(cluster, label, writer_directory, reader_directory):
    wrong_copies = []
    for copy_file in copy_with_tar, copy_with_rsync, copy_with_make, copy_with_shutil:
        name = f"{label}-{copy_file.__name__}"
        backup_path = f"{cluster.local_directory}/{name}.backup"
        with open(f"{writer_directory}/{name}", "wb") as output:
            output.truncate(len(DATA))
        shutil.copy2(f"{reader_directory}/{name}", backup_path)  # the previous backup
        time.sleep(0.1)
        ready_descriptor, writer_descriptor = os.pipe()
        writer = cluster.start_child(store_and_wait, f"{writer_directory}/{name}", writer_descriptor)
        os.close(writer_descriptor)
        if not os.read(ready_descriptor, 1):
            raise RuntimeError("the writer failed")
        time.sleep(0.5)
        try:
            if copy_file(f"{reader_directory}/{name}", backup_path) != DATA:
                wrong_copies.append(copy_file.__name__.removeprefix("copy_with_"))
        except subprocess.CalledProcessError as error:
            wrong_copies.append(f"{error.cmd[0]} (exit status {error.returncode})")
        if read_file(f"{reader_directory}/{name}") != DATA:
            wrong_copies.append("read")
        cluster.kill_child(writer)
    return wrong_copies


try:
    with Cluster() as cluster:
        local_copies = list_wrong_copies(cluster, "local", cluster.local_directory, cluster.local_directory)
        same_copies = list_wrong_copies(cluster, "same", cluster.get_path(0), cluster.get_path(0))
        other_copies = list_wrong_copies(cluster, "other", cluster.get_path(0), cluster.get_path(1))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
is_broken = bool(same_copies or other_copies)
print(
    f"{'BUG' if is_broken else 'OK'}: wrong copies on the same mount {same_copies}, on another mount {other_copies}, on the local disk {local_copies}"
)
sys.exit(2 if local_copies else int(is_broken))
