#!/usr/bin/python3
# reproduction: bug=mount-7 set=long expected=pass
"""getcwd gives ENOENT, permanently, after the working directory is renamed while another process stats its old name.

RENAMER=0 renames on the mount of the working directory, RENAMER=1 on another mount. CONTROL=1 omits the stat.
LOCAL=1 runs with the trigger on a local disk.
"""
import contextlib
import multiprocessing
import os
import sys
import time
import traceback

from harness import Cluster, format_error, get_option

TRIAL_COUNT, RENAMER, POLLER_COUNT = get_option("TRIALS", 200), get_option("RENAMER", 0), get_option("POLLERS", 1)


def poll_name(get_path, trial):
    while True:
        with contextlib.suppress(FileNotFoundError):
            os.stat(get_path(0, f"job{trial.value}.running"))


def run_trials(get_path, trial):
    failures = []
    for trial.value in range(TRIAL_COUNT):
        old_name, new_name = f"job{trial.value}.running", f"job{trial.value}.done"
        os.mkdir(get_path(0, old_name))
        os.chdir(get_path(0, old_name))
        os.rename(get_path(RENAMER, old_name), get_path(RENAMER, new_name))
        time.sleep(0.02)

        def get_directory():
            try:
                return os.getcwd()
            except OSError as error:
                return format_error(error)

        if get_directory() != get_path(0, new_name):
            time.sleep(3 if len(failures) < 2 else 0.1)
            if (actual := get_directory()) != get_path(0, new_name):
                failures.append(os.path.basename(actual))
    return failures


try:
    with Cluster(2) as cluster:
        get_path = (lambda _, name: f"{cluster.local_directory}/{name}") if get_option("LOCAL", 0) else cluster.get_path
        trial = multiprocessing.RawValue("i")
        for _ in range(0 if get_option("CONTROL", 0) else POLLER_COUNT):
            cluster.start_child(poll_name, get_path, trial)
        failures = cluster.wait_for_result(cluster.start_child(run_trials, get_path, trial))
        assert failures is not None, "the trials raised an exception"
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"wrong_getcwd_count={len(failures)} of {TRIAL_COUNT}; first results: {failures[:5]}")
sys.exit(int(bool(failures)))
