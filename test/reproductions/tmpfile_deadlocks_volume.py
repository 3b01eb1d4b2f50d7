#!/usr/bin/python3
# reproduction: bug=limits-1 set=long expected=pass
"""O_TMPFILE files beside many concurrent 1 MiB overwrites deadlock the volume until its server is restarted.

No fault is injected. CONTROL=1 uses named files that are unlinked in place of O_TMPFILE. REPLICAS=2 mirrors the volume.
"""
import os
import signal
import subprocess
import sys
import threading
import time

from harness import Cluster, create_and_unlink, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0)
WRITER_CLIENT_COUNT = get_option("WRITER_CLIENT_COUNT", 3)
WRITER_COUNT = get_option("WRITER_COUNT", 48)  # on each client
TEMPORARY_COUNT = get_option("TEMPORARY_COUNT", 8)
REPLICA_COUNT = get_option("REPLICAS", 1)
DURATION = get_option("DURATION", 90)


def run_threads(function, thread_count, stop_path):
    """Call function(index) repeatedly on thread_count threads until stop_path exists or a call fails."""
    result = {"call_count": 0, "errors": {}}

    def run_loop(index):
        try:
            while not os.path.exists(stop_path):
                function(index)
                result["call_count"] += 1
        except OSError as error:
            result["errors"][format_error(error)] = result["errors"].get(format_error(error), 0) + 1
            write_file(stop_path)

    threads = [threading.Thread(target=run_loop, args=(index,)) for index in range(thread_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return result


def run_writers(directory, stop_path):
    os.mkdir(directory)
    descriptors = [os.open(f"{directory}/{index}", os.O_CREAT | os.O_WRONLY) for index in range(WRITER_COUNT)]
    data = b"x" * ((1 << 20) - 4096)
    return run_threads(lambda index: os.pwrite(descriptors[index], data, 0), WRITER_COUNT, stop_path)


def run_temporary_files(directory, stop_path):
    os.mkdir(directory)

    def create_temporary_file(index):
        if IS_CONTROL:
            create_and_unlink(f"{directory}/{index}")
        else:
            os.close(os.open(directory, os.O_TMPFILE | os.O_RDWR, 0o600))

    return run_threads(create_temporary_file, TEMPORARY_COUNT, stop_path)


def probe_volume(cluster):
    return subprocess.run(
        ["timeout", "-s", "KILL", "40", "mkdir", cluster.get_path(WRITER_CLIENT_COUNT + 1, str(time.time()))],
        capture_output=True,
        text=True,
    )


def run_test():
    options = ["--file-system", get_option("FILE_SYSTEM", "ext4"), "--replicas", str(REPLICA_COUNT)]
    with Cluster(client_count=WRITER_CLIENT_COUNT + 2, server_count=2 * REPLICA_COUNT - 1, options=options, image_size=2 << 30) as cluster:
        stop_path, start = cluster.local_directory + "/stop", time.monotonic()
        children = [
            cluster.start_child(run_writers, cluster.get_path(index, f"writer{index}"), stop_path) for index in range(WRITER_CLIENT_COUNT)
        ]
        children.append(cluster.start_child(run_temporary_files, cluster.get_path(WRITER_CLIENT_COUNT, "temporary"), stop_path))
        while time.monotonic() - start < DURATION and not os.path.exists(stop_path):
            time.sleep(0.2)
        print(f"the load ends after {time.monotonic() - start:.0f} s")
        write_file(stop_path)
        print([cluster.wait_for_result(child) for child in children])
        time.sleep(get_option("IDLE_TIME", 10))
        probe = probe_volume(cluster)
        print("mkdir on an idle client, after the load has ended:", probe.returncode, probe.stderr.strip()[-40:])
        if probe.returncode:
            print(*[line[:200] for line in cluster.run_admin("status").stdout.splitlines() if "vol0" in line], sep="\n")
            cluster.send_signal("server0", signal.SIGQUIT)  # Go prints every goroutine's stack
            time.sleep(2)
            for stack in cluster.read_log("server0").split("\n\n"):
                if "freeOrphan" in stack or "keylock.(*Table).Lock" in stack and "(*execution).run" in stack:
                    print(
                        " <- ".join(
                            line.split("/")[-1].split(" ")[0]
                            for line in stack.splitlines()
                            if line.startswith("\t") and "nelfs" in line or "internal/" in line and line.startswith("\t")
                        )
                    )
    print(f"is_deadlocked={int(probe.returncode != 0)}")
    return int(probe.returncode != 0)


try:
    status = run_test()
except Exception as error:
    print(f"set-up failed: {error!r}")
    status = 2
sys.exit(status)
