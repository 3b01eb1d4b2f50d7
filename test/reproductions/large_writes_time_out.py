#!/usr/bin/python3
# reproduction: bug=13-3 set=long expected=pass
"""WRITERS mounts each write SIZE_MIB MiB to their own file in one write(), with no fault. CHUNK_MIB=1 is the control."""
import os
import subprocess
import sys
import time

from harness import Cluster, format_error, get_option, measure_calls

writer_count, size, replica_count = get_option("WRITERS", 8), get_option("SIZE_MIB", 500) << 20, get_option("REPLICAS", 2)
chunk_size = get_option("CHUNK_MIB", size >> 20) << 20
data = memoryview(os.urandom(1 << 20) * (size >> 20))


def write_checkpoint(path):
    start, outcome = time.monotonic(), "ok"
    try:
        with open(path, "wb", 0) as output:
            for offset in range(0, size, chunk_size):
                output.write(data[offset : offset + chunk_size])
    except OSError as error:
        outcome = format_error(error)
    return outcome, round(time.monotonic() - start, 1)


with Cluster(writer_count + 1, replica_count, ["--replicas", str(replica_count)]) as cluster:
    probers = [
        cluster.start_child(measure_calls, lambda index=index: os.stat(cluster.get_path(index)), 40, 0.05) for index in (0, writer_count)
    ]
    results = [
        cluster.wait_for_result(child)
        for child in [cluster.start_child(write_checkpoint, cluster.get_path(index, f"cache{index}")) for index in range(writer_count)]
    ]
    print("writes:", results)
    print("stat on a writer's mount:", cluster.wait_for_result(probers[0]))
    print("stat on an idle mount:", cluster.wait_for_result(probers[1]))
    subprocess.run(["du", "-sm", cluster.directory + "/server0/disk/state", cluster.directory + "/server0/disk/export"])
failure_count = sum(outcome != "ok" for outcome, _ in results)
print(f"failed_write_count={failure_count} of {writer_count}")
sys.exit(failure_count > 0)
