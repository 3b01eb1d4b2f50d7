#!/usr/bin/python3
# reproduction: bug=permissions-13 set=quick expected='getxattr': 'E2BIG'
"""On an XFS volume, an ACL with more than 511 entries can be neither read nor set through the mount.

The ACL is on a file of the existing tree, made while the server is stopped. CONTROL=1 uses 500 entries.
"""
import os
import signal
import struct
import sys
import time
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1


def get_outcome(function):
    """Return the result of function, or the errno name of its OSError."""
    try:
        return function()
    except OSError as error:
        return format_error(error)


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


ENTRY_COUNT, UNDEFINED_ID, ACL_NAME = 500 if IS_CONTROL else 600, 0xFFFFFFFF, "system.posix_acl_access"
ENTRIES = [
    (1, 6, UNDEFINED_ID),
    *((2, 4, 10000 + index) for index in range(ENTRY_COUNT - 4)),
    (4, 0, UNDEFINED_ID),
    (0x10, 4, UNDEFINED_ID),
    (0x20, 0, UNDEFINED_ID),
]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ENTRIES)


def main():
    with Cluster(1, options=["--file-system", "xfs"]) as cluster:
        cluster.send_signal("server0", signal.SIGTERM)
        while cluster.read_status("server0", "VmRSS"):
            time.sleep(0.1)
        write_file(export_path := cluster.directory + "/server0/disk/export/existing")
        os.setxattr(export_path, ACL_NAME, ACL)
        cluster.run_command("start", "server0")
        path = cluster.get_path(0, "existing")
        outcomes = {
            "getxattr": get_outcome(lambda: os.getxattr(path, ACL_NAME) == ACL and "ok"),
            "setxattr": get_outcome(lambda: os.setxattr(path, ACL_NAME, ACL) or "ok"),
        }
    return set(outcomes.values()) != {"ok"}, f"entry_count={ENTRY_COUNT} outcomes={outcomes}"


run_main(main)
