#!/usr/bin/python3
# reproduction: bug=journal-13 set=quick expected=pass
"""Row 13 of part 3: after an append races with an open with O_TRUNC on one mount, sendfile sees an empty file.

After both calls have returned, sendfile's count is compared with pread's. CONTROL=1 makes the calls in sequence.
"""
import os
import sys
import threading
import time
import traceback

from harness import Cluster, get_option

TRIAL_COUNT = 200


def count_wrong_transfers(path):
    appender, sink, wrong_count = os.open(path, os.O_CREAT | os.O_RDWR | os.O_APPEND), os.open("/dev/null", os.O_WRONLY), 0
    for trial in range(TRIAL_COUNT):
        thread = threading.Thread(target=lambda: os.close(os.open(path, os.O_WRONLY | os.O_TRUNC)))
        thread.start()
        thread.join() if get_option("CONTROL", 0) else time.sleep(trial % 20 * 0.0001)
        os.write(appender, b"record\n")
        thread.join()
        wrong_count += os.sendfile(sink, appender, 0, 100) != len(os.pread(appender, 100, 0))
    os.close(appender)
    return wrong_count


try:
    with Cluster(1) as cluster:
        wrong_count = count_wrong_transfers(cluster.get_path(0, "log"))
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"wrong_sendfile_count={wrong_count} of {TRIAL_COUNT}")
sys.exit(int(wrong_count > 0))
