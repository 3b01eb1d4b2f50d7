#!/usr/bin/python3
# reproduction: bug=journal-13 set=long expected=wrong_sendfile_count=[1-9]
"""journal-13: after an append has raced with an open with O_TRUNC that stays open, sendfile briefly sees an empty file."""
import concurrent.futures
import os
import sys
import time
import traceback

from harness import Cluster


def run_scenario(cluster):
    path, trial_count, wrong_count = cluster.get_path(0, "log"), 200, 0
    appender, sink = os.open(path, os.O_CREAT | os.O_RDWR | os.O_APPEND), os.open(os.devnull, os.O_WRONLY)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        for trial in range(trial_count):
            opening = pool.submit(os.open, path, os.O_WRONLY | os.O_TRUNC)
            time.sleep(trial % 20 * 0.0001)
            os.write(appender, b"record\n")
            truncating = opening.result()
            wrong_count += os.sendfile(sink, appender, 0, 100) != len(os.pread(appender, 100, 0))
            os.close(truncating)
    os.close(appender)
    return wrong_count > 0, f"wrong_sendfile_count={wrong_count} of {trial_count}"


try:
    with Cluster(1) as cluster:
        has_bug, result_line = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
