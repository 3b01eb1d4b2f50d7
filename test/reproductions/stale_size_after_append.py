#!/usr/bin/python3
# reproduction: bug=mount-8 set=quick expected=pass
"""sendfile on mount 1 returns 0 (end of file) for bytes whose append on mount 0 has returned. Two clients, no fault.

TRIGGER=overwrite: another process on mount 1 keeps overwriting byte 0 of the file.
TRIGGER=touch: it keeps calling futimens. TRIGGER=open: mount 1 opens the file during the append.
TRIGGER=reopen: mount 1 has only an O_PATH descriptor during the append, and opens /proc/self/fd/N 3.5 s later.
CONTROL=1: mount 1 has the file open and nothing else uses it.
"""
import os
import sys
import threading
import time
import traceback

from harness import Cluster, get_option, write_file

TRIGGER = "none" if get_option("CONTROL", 0) else get_option("TRIGGER", "overwrite")
TRIAL_COUNT = get_option("TRIALS", 3 if TRIGGER == "reopen" else 300)


def change_file(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"h", 0) if TRIGGER == "overwrite" else os.utime(descriptor)


def count_short_transfers(cluster):
    write_file(cluster.get_path(0, "log"), b"h")
    appender, reader_path = os.open(cluster.get_path(0, "log"), os.O_WRONLY | os.O_APPEND), cluster.get_path(1, "log")
    sink, stale_count = os.open("/dev/null", os.O_WRONLY), 0
    if TRIGGER in ("overwrite", "touch"):
        cluster.start_child(change_file, reader_path)
    reader = os.open(reader_path, os.O_PATH if TRIGGER == "reopen" else os.O_RDONLY)
    for offset in range(1, TRIAL_COUNT + 1):
        if TRIGGER == "open":
            os.close(reader)
            thread = threading.Thread(target=os.write, args=(appender, b"x"))
            thread.start()
            reader = os.open(reader_path, os.O_RDONLY)
            thread.join()
        else:
            os.write(appender, b"x")
        if TRIGGER == "reopen":
            time.sleep(3.5)
        source = os.open(f"/proc/self/fd/{reader}", os.O_RDONLY) if TRIGGER == "reopen" else os.dup(reader)
        stale_count += os.sendfile(sink, source, offset, 1) == 0
        os.close(source)
    os.close(reader)
    os.close(appender)
    return stale_count


try:
    with Cluster(2) as cluster:
        stale_count = count_short_transfers(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"trigger={TRIGGER} stale_count={stale_count} of {TRIAL_COUNT}")
sys.exit(int(stale_count > 0))
