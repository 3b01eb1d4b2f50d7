#!/usr/bin/python3
# reproduction: bug=permissions-11 set=quick expected=pass
"""Calls on another user's FIFO or socket that a local disk allows give EACCES.

The mount demands read and write access at LOOKUP for openat2 and for every call that it cannot
decode, which includes io_uring's statx and unlinkat. CONTROL=1 gives the files to the caller.
"""
import ctypes
import errno
import mmap
import os
import stat
import struct
import sys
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


SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_OPENAT2 = 425, 426, 437
IORING_OP_STATX, IORING_OP_UNLINKAT, IORING_OFF_SQES, AT_FDCWD = 21, 36, 0x10000000, -100
libc = ctypes.CDLL(None, use_errno=True)


def call_kernel(number, *arguments):
    if (result := libc.syscall(number, *arguments)) < 0:
        raise OSError(ctypes.get_errno(), f"system call {number}")
    return result


def run_ring_operation(opcode, path, length=0):
    """Run one io_uring operation on path, and return "ok" or its errno name."""
    parameters, path_buffer, output = (ctypes.create_string_buffer(value) for value in (120, path.encode(), 256))
    ring_descriptor = call_kernel(SYS_IO_URING_SETUP, 1, parameters)
    tail_offset, completions_offset = struct.unpack_from("I", parameters, 44)[0], struct.unpack_from("I", parameters, 100)[0]
    ring, entries = mmap.mmap(ring_descriptor, 4096), mmap.mmap(ring_descriptor, 64, offset=IORING_OFF_SQES)
    output_address = ctypes.addressof(output) if opcode == IORING_OP_STATX else 0
    struct.pack_into("BBHiQQI", entries, 0, opcode, 0, 0, AT_FDCWD, output_address, ctypes.addressof(path_buffer), length)
    struct.pack_into("I", ring, tail_offset, 1)
    call_kernel(SYS_IO_URING_ENTER, ring_descriptor, 1, 1, 1, None, 0)
    return errno.errorcode.get(-struct.unpack_from("i", ring, completions_offset + 8)[0], "ok")


def collect_outcomes(root):
    os.mkdir(directory := root + "spool")
    os.chmod(directory, 0o777)
    for name, mode in ("fifo", stat.S_IFIFO | 0o644), ("socket", stat.S_IFSOCK | 0o755):
        os.mknod(f"{directory}/{name}", mode)
        os.chmod(f"{directory}/{name}", mode)
        os.chown(f"{directory}/{name}", ANN_UID if IS_CONTROL else BOB_UID, BOB_UID)
    set_credentials(ANN_UID)
    open_how = struct.pack("QQQ", os.O_RDONLY | os.O_NONBLOCK, 0, 0)
    return {
        "openat2(O_RDONLY)": get_outcome(
            lambda: call_kernel(SYS_OPENAT2, AT_FDCWD, f"{directory}/fifo".encode(), open_how, len(open_how)) and "ok"
        ),
        "io_uring statx": run_ring_operation(IORING_OP_STATX, directory + "/socket", 0x7FF),
        "io_uring unlinkat": run_ring_operation(IORING_OP_UNLINKAT, directory + "/socket"),
    }


def main():
    with create_cluster(1) as cluster:
        expected, actual = (
            cluster.wait_for_result(cluster.start_child(collect_outcomes, root))
            for root in (cluster.local_directory + "/", cluster.get_path(0))
        )
    if set(expected.values()) != {"ok"}:
        raise RuntimeError(f"the local disk gave {expected}")
    return actual != expected, f"local=ok nelfs={actual}"


run_main(main)
