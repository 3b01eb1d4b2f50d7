#!/usr/bin/python3
# reproduction: bug=redo-5 set=long expected=pass
"""redo-5: with little free space, a 10 s outage in which another mount dies blocks overwrites of unrelated files for 33 s.

FREE_MIB is the free space, and OUTAGE_SECONDS the server's downtime. CONTROL=1 leaves the other mount alive.
"""
import os
import signal
import sys
import time
import traceback

from harness import Cluster, create_and_unlink, get_option, measure_calls, write_file

IS_CONTROL, OUTAGE_SECONDS, FREE_MIB = get_option("CONTROL", 0), get_option("OUTAGE_SECONDS", 10.0), get_option("FREE_MIB", 28)
WRITER_COUNT = get_option("WRITER_COUNT", 80)


def run_scenario(cluster):
    descriptors = [os.open(cluster.get_path(1, f"unrelated{index}"), os.O_CREAT | os.O_RDWR) for index in range(WRITER_COUNT)]
    for descriptor in descriptors:
        os.write(descriptor, b"old record\n")
        os.fsync(descriptor)
    usage = os.statvfs(descriptors[0])
    with open(cluster.get_path(1, "filler"), "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_bsize - (FREE_MIB << 20))
    time.sleep(3)  # The marks of client1 expire.
    write_file(cluster.get_path(0, "log"), b"closed before the crash\n")
    cluster.send_signal("server0", signal.SIGKILL)
    if not IS_CONTROL:
        cluster.send_signal("client0", signal.SIGKILL)
    time.sleep(0.1)
    writers = [cluster.start_child(measure_calls, lambda: os.pwrite(descriptor, b"new", 0), 0.2) for descriptor in descriptors]
    time.sleep(OUTAGE_SECONDS)
    cluster.run_command("start", "server0")
    other = measure_calls(lambda: create_and_unlink(cluster.get_path(1, "lock")), 0.2)
    results = [cluster.wait_for_result(writer) for writer in writers]
    error_names, max_ms = [name for result in results for name in result["errors"]], max(result["max"] for result in results)
    print(
        f"{WRITER_COUNT} overwrites of 3 bytes: slowest {max_ms:.0f} ms, {len(error_names)} errors {set(error_names)}; create and unlink: {other['max']:.0f} ms, errors={other['errors']}"
    )
    return int(bool(error_names or other["errors"]) or max_ms > 30_000)


try:
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=512 << 20) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
