#!/usr/bin/python3
# reproduction: bug=permissions-23 set=long expected=pass
"""Under `nelfs run`, open(O_CREAT) of an existing file gives ESTALE after another client moved its directory.

The library's prediction spends the kernel's only retry after ESTALE. The moved directory needs that retry
too, whenever an unrelated rename is running on the same mount. CONTROL=1 runs the same calls without the library.
"""
import json
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1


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


ROUND_COUNT = 100
JOB = """
import errno, json, os, sys
root, remote_root, round_count = sys.argv[1], sys.argv[2], int(sys.argv[3])
errors = []
for index in range(round_count):  # client0 stages a shot; client1 archives the work directory and puts that shot in a new one
    os.listdir(f"{root}work/shot")
    os.mkdir(f"{root}staging/{index}")
    open(f"{remote_root}staging/{index}/log{index}", "w").close()
    os.rename(f"{remote_root}work", f"{remote_root}archive/{index}")
    os.mkdir(f"{remote_root}work")
    os.rename(f"{remote_root}staging/{index}", f"{remote_root}work/shot")
    try:
        os.close(os.open(f"{root}work/shot/log{index}", os.O_WRONLY | os.O_CREAT | os.O_APPEND))
    except OSError as error:
        errors.append(errno.errorcode[error.errno])
print(json.dumps(errors))
"""


def rename_repeatedly(root):
    while True:
        os.rename(root + "left/file", root + "right/file")
        os.rename(root + "right/file", root + "left/file")


def main():
    with Cluster(2) as cluster:
        root = cluster.get_path(0)
        for name in "work/shot", "staging", "archive", "left", "right":
            os.makedirs(root + name)
        write_file(root + "left/file")
        cluster.start_child(rename_repeatedly, root)
        prefix = [] if IS_CONTROL else [cluster.binary, "run", "--"]
        job = subprocess.run(
            prefix + [sys.executable, "-c", JOB, root, cluster.get_path(1), str(ROUND_COUNT)],
            stdout=subprocess.PIPE,
            check=True,
            timeout=200,
        )
    errors = json.loads(job.stdout)
    return bool(errors), f"failed_open_count={len(errors)} of {ROUND_COUNT} errors={sorted(set(errors))}"


run_main(main)
