#!/usr/bin/python3
# reproduction: bug=core-6 set=long expected=pass
"""core-6: a user is removed while the server is down. The replay of that user's fchmod fails, and another user's writes are lost.

The mount stays alive, and reconnects at once. CONTROL=1 does not remove the user.
"""
import contextlib
import os
import signal
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL, REMOVED_UID, OTHER_UID, RECORD, ATTEMPT_COUNT = get_option("CONTROL", 0), 1000, 1001, b"record\n", 5


def write_users(directory, uids):
    write_file(directory + "/passwd.new", "".join(f"user{uid}:x:{uid}:{uid}::/:/bin/sh\n" for uid in (0, *uids)).encode())
    os.rename(directory + "/passwd.new", directory + "/passwd")


@contextlib.contextmanager
def use_uid(uid):
    os.setegid(uid)
    os.seteuid(uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


def run_attempt(cluster, attempt):
    write_users(cluster.local_directory, (REMOVED_UID, OTHER_UID))
    server_pid, descriptors = cluster.get_pid("server0"), {}
    for uid in (REMOVED_UID, OTHER_UID):
        with use_uid(uid):
            descriptors[uid] = os.open(cluster.get_path(0, f"{uid}-{attempt}"), os.O_CREAT | os.O_WRONLY | os.O_APPEND, 0o644)
    time.sleep(0.1)
    with use_uid(REMOVED_UID):
        os.fchmod(descriptors[REMOVED_UID], 0o600)
    with use_uid(OTHER_UID):
        os.write(descriptors[OTHER_UID], RECORD)
    os.kill(server_pid, signal.SIGKILL)
    if not IS_CONTROL:
        write_users(cluster.local_directory, (OTHER_UID,))
    cluster.run_command("start", "server0")
    size, close_errors = os.stat(cluster.get_path(1, f"{OTHER_UID}-{attempt}")).st_size, {}
    for uid, descriptor in descriptors.items():
        try:
            os.close(descriptor)
        except OSError as error:
            close_errors[uid] = format_error(error)
    print(f"attempt={attempt} size={size} expected_size={len(RECORD)} close_errors={close_errors}")
    return size != len(RECORD)


try:
    os.setgroups([])
    cluster = Cluster(2, 1, image_size=1 << 30)
    write_users(cluster.local_directory, ())
    write_file(cluster.local_directory + "/group", b"root:x:0:\n")
    cluster.options += [
        "--identity",
        "server",
        "--passwd-file",
        cluster.local_directory + "/passwd",
        "--group-file",
        cluster.local_directory + "/group",
    ]
    with cluster:
        loss_count = sum(run_attempt(cluster, attempt) for attempt in range(ATTEMPT_COUNT))
    print(f"the other user's acknowledged write was lost in {loss_count} of {ATTEMPT_COUNT} attempts")
    exit_status = int(loss_count > 0)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
