#!/usr/bin/env python3
# reproduction: bug=operator-23 set=long expected=pass
"""R2: the documented archive of a mirrored volume lacks calls that had returned, once that server is the standby.

The backup job runs on store1, the volume's first server. After a restart of store1 (as in an upgrade) it is the
standby, since roles do not move back. The job follows "Back up a volume" of docs/guide/deployment.md while programs
preallocate and rename files. CONTROL=1 leaves the restart out, so that store1 is the primary.
"""
import multiprocessing
import os
import time

from deployment import IS_CONTROL, run_script

WRITER_COUNT = 24


def publish_files(directory, counts, index):
    os.mkdir(directory := f"{directory}/{index}")
    while True:
        descriptor = os.open(directory + "/temporary", os.O_CREAT | os.O_WRONLY)
        os.posix_fallocate(descriptor, 0, 4096)
        os.close(descriptor)
        os.rename(directory + "/temporary", f"{directory}/{counts[index]}")
        counts[index] += 1


def main(deployment):
    first, second, _ = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "assets", first.get_location("assets", creates=True), second.get_location("assets"))
    deployment.run_admin("volume", "wait-sync")
    if not IS_CONTROL:
        first.stop()
        first.start()
        deployment.run_admin("volume", "wait-sync")
    directory, counts = deployment.add_workstation().mountpoint + "/assets", multiprocessing.RawArray("q", WRITER_COUNT)
    writers = [multiprocessing.Process(target=publish_files, args=(directory, counts, index)) for index in range(WRITER_COUNT)]
    for writer in writers:
        writer.start()
    time.sleep(4)
    status = deployment.get_volume_status("assets")
    with first.prepare_freeze() as freeze:
        counts_at_start = list(counts)
        freeze()
        counts_when_frozen = list(counts)
        archived = [
            set(os.listdir(f"{first.disk}/assets/{index}")) for index in range(WRITER_COUNT)
        ]  # A frozen tree is what its snapshot holds.
    for writer in writers:
        writer.kill()

    def count_lacking(returned_counts):
        return sum(str(number) not in names for names, count in zip(archived, returned_counts) for number in range(count))

    return count_lacking(counts_when_frozen) > 0, (
        f"volume {status['state']}, primary {status['server']}; store1's frozen tree lacks {count_lacking(counts_at_start)} of the {sum(counts_at_start)} "
        f"renames that returned before fsfreeze began, and {count_lacking(counts_when_frozen)} of the {sum(counts_when_frozen)} before it returned"
    )


run_script(main)
