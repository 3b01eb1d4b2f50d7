#!/usr/bin/python3
# reproduction: bug=journal-29 set=long expected=filtered_readlink=target
"""Under `nelfs run`, readlink succeeds although an inherited seccomp filter denies that system call. CONTROL=1 omits the library."""
import ctypes
import errno
import os
import struct

from deployment import IS_CONTROL, run_command
from harness import Cluster, run_scenario_and_exit

LOAD_WORD, JUMP_IF_EQUAL, RETURN, ALLOW, RETURN_ERRNO = 0x20, 0x15, 0x06, 0x7FFF0000, 0x50000
PR_SET_SECCOMP, SECCOMP_MODE_FILTER, SYS_READLINK, SYS_READLINKAT = 22, 2, 89, 267


def deny_readlink():
    instructions = [(LOAD_WORD, 0, 0, 0)]
    for number in SYS_READLINK, SYS_READLINKAT:
        instructions += [(JUMP_IF_EQUAL, 0, 1, number), (RETURN, 0, 0, RETURN_ERRNO | errno.EPERM)]
    instructions.append((RETURN, 0, 0, ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, struct.pack("HP", len(instructions), ctypes.addressof(code))) == 0


def run_scenario():
    with Cluster(1) as cluster:
        os.symlink("target", path := cluster.get_path(0, "link"))
        prefix = [] if IS_CONTROL else [cluster.binary, "run", "--library", os.path.dirname(cluster.binary) + "/libnelfs.so", "--"]
        result = run_command(*prefix, "env", "LC_ALL=C", "readlink", "-v", path, check=False, preexec_fn=deny_readlink).stdout.strip()
    return not result.endswith(os.strerror(errno.EPERM)), f"filtered_readlink={result}"


run_scenario_and_exit(run_scenario)
