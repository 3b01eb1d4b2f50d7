#!/usr/bin/env python3
# reproduction: bug=folios-1 set=long expected=pass
"""P1: a restored snapshot has a part of one append below 1 MiB.

Follows "Back up a volume" and "Restore a snapshot" of docs/guide/deployment.md while a program appends. The file system
is frozen up to FREEZE_COUNT times. The first frozen state in which the file ends inside a record is restored, or else the last.
"""
import fcntl
import os
import random
import threading
import time

from deployment import FITHAW, copy_sparse_file, run_script, wait_until

RECORD_SIZE, MAX_RECORD_COUNT, FREEZE_COUNT = 900_000, 64, 100


def append_records(path, stop):
    record = os.urandom(RECORD_SIZE)
    while not stop.is_set():
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_TRUNC)
        for _ in range(MAX_RECORD_COUNT):
            os.write(descriptor, record)
        os.close(descriptor)


def main(deployment):
    deployment.image_size = 600 << 20
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "renders", server.get_location("renders", creates=True))
    path, snapshot = deployment.add_workstation().mountpoint + "/renders/frames", server.directory + "/snapshot.img"
    exported_path, stop = server.disk + "/renders/frames", threading.Event()
    writer = threading.Thread(target=append_records, args=(path, stop))
    writer.start()
    wait_until(lambda: os.path.getsize(exported_path), "the first append")
    disk_descriptor = server.open_own_image()
    with server.prepare_freeze() as freeze:
        for freeze_count in range(1, FREEZE_COUNT + 1):
            time.sleep(random.uniform(0.005, 0.02))
            freeze()
            frozen_size = os.path.getsize(exported_path)
            if frozen_size % RECORD_SIZE or freeze_count == FREEZE_COUNT:
                break
            fcntl.ioctl(disk_descriptor, FITHAW, 0)
        copy_sparse_file(server.image, snapshot)
    os.close(disk_descriptor)
    stop.set()
    writer.join()

    server.stop()
    server.unmount_disk()
    os.rename(snapshot, server.image)
    server.mount_disk()
    server.run_nelfs("volume", "accept-rollback", "renders")
    server.start()
    size = wait_until(lambda: os.stat(path), "the volume answers").st_size
    partial_size = size % RECORD_SIZE
    return partial_size != 0, f"{freeze_count=} {frozen_size=} restored_size={size} {partial_size=}"


run_script(main)
