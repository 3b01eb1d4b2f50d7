#!/usr/bin/env python3
# reproduction: bug=operator-12 set=quick expected=pass
"""U16, A10, B9, L7: `volume add` accepts a subdirectory of a served tree if a bind mount leads to it, and appends are then lost.

The server has /export/projects as a bind mount of the served tree, as an NFSv4 server has. The administrator adds
/export/projects/shots as a second volume. Two programs append to one log, and take one lock, through the two volumes.
CONTROL=1 names the directory by its real path, which is refused.
"""
import fcntl
import multiprocessing
import os

from deployment import IS_CONTROL, read_file, run_command, run_script, try_call, write_file

RECORD_COUNT = 3000


def append_records(path, label):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for index in range(RECORD_COUNT):
        os.write(descriptor, b"%s %09d\n" % (label, index))
    os.close(descriptor)


def main(deployment):
    (server,) = deployment.add_servers(1)
    location, export = server.get_location("projects", creates=True), server.directory + "/export"
    os.mkdir(server.disk + "/projects/shots")
    os.mkdir(export)
    run_command("mount", "--bind", server.disk + "/projects", export)
    deployment.run_admin("volume", "add", "projects", location)
    result = deployment.run_admin(
        "volume", "add", "shots", location + "/shots" if IS_CONTROL else f"{server.name}:{export}/shots", check=False
    )
    if result.returncode:
        return False, "refused: " + result.stdout.strip()
    mountpoint = deployment.add_workstation().mountpoint
    paths = mountpoint + "/projects/shots/log", mountpoint + "/shots/log"
    write_file(paths[0])
    writers = [multiprocessing.Process(target=append_records, args=pair) for pair in zip(paths, (b"a", b"b"))]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    record_count = len(set(read_file(paths[0]).splitlines()))
    lock_count = sum(try_call(fcntl.flock, os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB) is None for path in paths)
    codes = [deployment.run_admin(command, check=False).returncode for command in ("status", "doctor")]
    return True, (
        f"accepted; the log has {record_count} of {2 * RECORD_COUNT} appends (writers exited with {[writer.exitcode for writer in writers]}); {lock_count} exclusive locks granted; "
        f"clients list {sorted(os.listdir(mountpoint + '/projects'))}; status and doctor exit with {codes}"
    )


run_script(main)
