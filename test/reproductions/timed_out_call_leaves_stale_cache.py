#!/usr/bin/python3
# reproduction: bug=faults-2 set=long expected=pass
"""faults-2: a truncation that times out on a hung disk is applied, and its own mount keeps the earlier pages and size.

The server's file system is frozen for 27 s during an open with O_TRUNC and an ftruncate on client0. After the thaw,
sendfile on client0 returns the truncated bytes, and a store to a mapping writes them back to the server.
CONTROL=1 freezes for 5 s. CONTROL=2 also pauses the server meanwhile, so that the mount reconnects.
"""
import concurrent.futures
import contextlib
import mmap
import os
import signal
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

CONTROL = get_option("CONTROL", 0)
SETTLE_SECONDS = get_option("SETTLE_SECONDS", 2)
OLD_DATA = b"o" * 8192


@contextlib.contextmanager
def freeze_disk(cluster):
    disk = cluster.directory + "/server0/disk"
    device = subprocess.check_output(["findmnt", "-no", "SOURCE", "--mountpoint", disk], text=True).strip()
    image = subprocess.check_output(["losetup", "-nO", "BACK-FILE", device], text=True).strip()
    if not os.path.samefile(image, disk + ".img"):
        raise RuntimeError(f"{disk} is not this cluster's image")
    subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", disk], check=True)


def get_result(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except OSError as error:
        return format_error(error)


def run_scenario(cluster):
    for name in ("served", "mapped"):
        write_file(cluster.get_path(0, name), OLD_DATA)
    served, copy = os.open(cluster.get_path(0, "served"), os.O_RDONLY), os.memfd_create("copy")
    mapped = os.open(cluster.get_path(0, "mapped"), os.O_RDWR)
    mapping = mmap.mmap(mapped, len(OLD_DATA))
    os.sendfile(copy, served, 0, len(OLD_DATA))
    mapping[0] = mapping[1]
    mapping.flush()
    calls = [
        (lambda: os.close(os.open(cluster.get_path(0, "served"), os.O_WRONLY | os.O_TRUNC)),),
        (os.ftruncate, mapped, 0),
    ]
    with concurrent.futures.ThreadPoolExecutor() as executor, freeze_disk(cluster):
        futures = [executor.submit(get_result, *call) for call in calls]
        time.sleep(1)
        if CONTROL == 2:
            cluster.send_signal("server0", signal.SIGSTOP)
        time.sleep(4 if CONTROL == 1 else 26)
        cluster.send_signal("server0", signal.SIGCONT)
    results = [future.result() for future in futures]
    time.sleep(SETTLE_SECONDS)
    if any(os.stat(cluster.get_path(1, name)).st_size for name in ("served", "mapped")):
        raise RuntimeError(f"the calls gave {results}, and were not all applied")
    read_size, sent_size = len(os.pread(served, len(OLD_DATA), 0)), os.sendfile(copy, served, 0, len(OLD_DATA))
    # The file is empty, so after its extension every byte but the stored one must be zero.
    os.ftruncate(mapped, len(OLD_DATA))
    mapping[0] = ord("n")
    mapping.flush()
    with open(cluster.get_path(1, "mapped"), "rb") as stored:
        restored_count = stored.read().count(b"o")
    mapping.close()
    print(f"calls={results} read_size={read_size} sendfile_size={sent_size} truncated_bytes_on_server={restored_count}")
    return int(sent_size != 0 or restored_count != 0)


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
