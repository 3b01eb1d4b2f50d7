#!/usr/bin/python3
# reproduction: bug=permissions-7 set=quick expected=outcome=read \d+ bytes
"""A user reads the content of a 0711 binary from the memory of the process that runs it.

On a local disk, execve of an unreadable file makes the process non-dumpable. On the mount, the
kernel's read permission check always passes. CONTROL=1 puts the binary on the local disk.
"""
import os
import shutil
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1
ANN_UID, BOB_UID, RENDER_GID = 5001, 5002, 6000
PASSWD = "root:x:0:0::/:/bin/sh\nann:x:5001:5001::/:/bin/sh\nbob:x:5002:5002::/:/bin/sh\n"
GROUP = "root:x:0:\nann:x:5001:\nbob:x:5002:\nrender:x:6000:bob,ann\n"


def replace_file(path, text):
    write_file(path + ".new", text.encode())
    os.rename(path + ".new", path)


def set_credentials(uid, groups=()):
    os.setgroups(list(groups))
    os.setgid(uid)
    os.setuid(uid)


def get_outcome(function):
    """Return the result of function, or the errno name of its OSError."""
    try:
        return function()
    except OSError as error:
        return format_error(error)


def create_cluster(client_count=2, server_count=1, options=()):
    """Return a Cluster with identity = "server" and its own passwd_path and group_path."""
    cluster = Cluster(client_count, server_count, options)
    cluster.passwd_path, cluster.group_path = cluster.local_directory + "/passwd", cluster.local_directory + "/group"
    replace_file(cluster.passwd_path, PASSWD)
    replace_file(cluster.group_path, GROUP)
    cluster.options += ["--identity", "server", "--passwd-file", cluster.passwd_path, "--group-file", cluster.group_path]
    return cluster


def run_main(main):
    """Exit with 1 if main reports the bug, with 0 if not, and with 2 after an exception."""
    try:
        has_bug, result_line = main()
    except Exception as error:
        traceback.print_exc()
        print(f"setup_failed: {error!r}")
        sys.exit(2)
    print(result_line)
    sys.exit(int(has_bug))


def read_binary_from_memory(path):
    set_credentials(ANN_UID)
    if (outcome := get_outcome(lambda: open(path, "rb"))) != "EACCES":
        raise RuntimeError(f"open of {path} gave {outcome}, expected EACCES")
    process = subprocess.Popen([path, "30"])
    time.sleep(1)

    def read_first_mapping():
        with open(f"/proc/{process.pid}/maps") as maps, open(f"/proc/{process.pid}/mem", "rb", 0) as memory:
            start, end = (int(address, 16) for address in maps.readline().split()[0].split("-"))
            return os.pread(memory.fileno(), end - start, start).hex()

    outcome = get_outcome(read_first_mapping)
    process.kill()
    process.wait()
    return outcome


def main():
    with create_cluster(1) as cluster, open(shutil.which("sleep"), "rb") as original:
        path = cluster.local_directory + "/sleep" if IS_CONTROL else cluster.get_path(0, "sleep")
        write_file(path, content := original.read())
        os.chmod(path, 0o711)
        outcome = cluster.wait_for_result(cluster.start_child(read_binary_from_memory, path))
    is_readable = content.hex().startswith(outcome)
    return is_readable, "outcome=" + (f"read {len(outcome) // 2} bytes of the binary" if is_readable else outcome)


run_main(main)
