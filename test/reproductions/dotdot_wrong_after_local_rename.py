#!/usr/bin/python3
# reproduction: bug=mount-13 set=long expected=pass
"""On a single mount, getcwd and ".." keep a directory's old location, so a relative path creates a file in the wrong directory.

A process works in a/job/work and moves job between a and b, while two processes stat a/job. If getcwd is then
wrong, it creates ../../output-N. CONTROL=1 omits the stat calls. LOCAL=1 runs with the trigger on a local disk.
"""
import contextlib
import os
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

TRIAL_COUNT = get_option("TRIALS", 2000)


def poll_path(path):
    while True:
        with contextlib.suppress(FileNotFoundError):
            os.stat(path)


def move_directory(root):
    os.chdir(f"{root}/a/job/work")
    failures = []
    for trial in range(TRIAL_COUNT):
        old, new = ("a", "b") if trial % 2 == 0 else ("b", "a")
        os.rename(f"{root}/{old}/job", f"{root}/{new}/job")
        if os.getcwd() != f"{root}/{new}/job/work":
            time.sleep(3 if not failures else 0)
            write_file(f"../../output-{trial}")
            actual, is_misplaced = os.getcwd().removeprefix(root), os.path.exists(f"{root}/{old}/output-{trial}")
            os.stat(f"{root}/{new}/job/work")
            failures.append(
                {
                    "moved_to": new,
                    "getcwd": actual,
                    "is_output_misplaced": is_misplaced,
                    "getcwd_after_lookup": os.getcwd().removeprefix(root),
                }
            )
            os.chdir(f"{root}/{new}/job/work")
    return failures


try:
    with Cluster(1) as cluster:
        root = (cluster.local_directory + "/" if get_option("LOCAL", 0) else cluster.get_path(0)) + "queue"
        os.makedirs(f"{root}/a/job/work")
        os.mkdir(f"{root}/b")
        for _ in range(0 if get_option("CONTROL", 0) else 2):
            cluster.start_child(poll_path, f"{root}/a/job")
        failures = cluster.wait_for_result(cluster.start_child(move_directory, root))
        assert failures is not None, "move_directory raised an exception"
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"wrong_location_count={len(failures)} of {TRIAL_COUNT}; first: {failures[:1]}")
sys.exit(int(bool(failures)))
