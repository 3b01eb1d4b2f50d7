#!/usr/bin/python3
# reproduction: bug=mount-10 set=quick expected=pass
"""execve gives ETXTBSY because of another mount's open for writing that itself fails.

A binary runs on mount 0 throughout, so no open for writing ever succeeds. Mount 1 retries such an open, as a
deployment script does, and mount 0 starts the binary again and again. CONTROL=1 omits those opens.
LOCAL=1 runs with the trigger on a local disk.
"""
import contextlib
import os
import shutil
import subprocess
import sys
import time
import traceback

from harness import Cluster, format_error, get_option

EXECUTION_COUNT = 200


def retry_open(path):
    while True:
        with contextlib.suppress(OSError):
            os.close(os.open(path, os.O_WRONLY))
            return "the open succeeded"
        time.sleep(get_option("INTERVAL", 0.0))


def count_failed_executions(cluster):
    get_path = (lambda _, name: f"{cluster.local_directory}/{name}") if get_option("LOCAL", 0) else cluster.get_path
    shutil.copy("/bin/sleep", get_path(0, "sleep"))
    with subprocess.Popen([get_path(0, "sleep"), "300"]) as job:
        try:
            opener = None if get_option("CONTROL", 0) else cluster.start_child(retry_open, get_path(1, "sleep"))
            errors = []
            for _ in range(EXECUTION_COUNT):
                try:
                    subprocess.run([get_path(0, "sleep"), "0"], check=True)
                except OSError as error:
                    errors.append(format_error(error))
            assert not opener or not os.waitid(os.P_PID, opener[0], os.WEXITED | os.WNOWAIT | os.WNOHANG), "an open for writing succeeded"
            return errors
        finally:
            job.kill()


try:
    with Cluster(2) as cluster:
        errors = count_failed_executions(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"failed_execution_count={len(errors)} of {EXECUTION_COUNT}; errors={set(errors)}")
sys.exit(int(bool(errors)))
