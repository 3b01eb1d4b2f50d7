#!/usr/bin/env python3
# reproduction: bug=operator-2 set=quick expected=pass
"""R1, R3: a restored snapshot lacks appends that had returned before the file system was frozen.

Follows "Back up a volume" and "Restore a snapshot" of docs/guide/deployment.md while a program appends to a log.
The snapshot's tree has the appends. `volume accept-rollback` then truncates them.
CONTROL=1 opens the log with O_DSYNC, so that no append is deferred.
"""
import os
import threading
import time

from deployment import IS_CONTROL, copy_sparse_file, read_file, run_script, wait_until

RECORD = b"x" * 99 + b"\n"


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "renders", server.get_location("renders", creates=True))
    path, snapshot = deployment.add_workstation().mountpoint + "/renders/job.log", server.directory + "/snapshot.img"
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND | (os.O_DSYNC if IS_CONTROL else 0))
    returned_count, stop = 0, threading.Event()

    def append_records():
        nonlocal returned_count
        while not stop.is_set():
            os.write(descriptor, RECORD)
            returned_count += 1

    writer = threading.Thread(target=append_records)
    writer.start()
    with server.prepare_freeze() as freeze:
        time.sleep(0.5)
        count_at_start = returned_count
        freeze()
        count_when_frozen = returned_count
        copy_sparse_file(server.image, snapshot)
    stop.set()
    writer.join()
    os.close(descriptor)

    server.stop()
    server.unmount_disk()
    os.rename(snapshot, server.image)
    server.mount_disk()
    snapshot_count = os.stat(server.disk + "/renders/job.log").st_size // len(RECORD)
    server.run_nelfs("volume", "accept-rollback", "renders")
    server.start()
    restored_count = len(wait_until(lambda: read_file(path), "the volume answers")) // len(RECORD)
    return restored_count < count_when_frozen, (
        f"{count_at_start} appends had returned when fsfreeze began and {count_when_frozen} when it returned; "
        f"the snapshot's tree has {snapshot_count}; after accept-rollback the file has {restored_count}"
    )


run_script(main)
