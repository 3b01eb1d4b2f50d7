#!/usr/bin/python3
# reproduction: bug=outages-2 set=long expected=pass
"""outages-2: after a restart, a dead mount's mappings of FILE_COUNT sparse files make every create on an empty disk give ENOSPC.

The mount has stored one byte to each, and has written it back. CONTROL=1 omits the server's restart.
"""
import mmap
import os
import signal

from harness import Cluster, format_error, get_option, run_scenario_and_exit, write_file

FILE_SIZE, FILE_COUNT = 8 << 30, get_option("FILE_COUNT", 10)


def hold_mappings(path: str, ready_descriptor: int) -> None:
    mappings = []
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{path}{index}", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_SIZE)
        mappings.append(mapping := mmap.mmap(descriptor, FILE_SIZE))
        mapping[0] = 1
        mapping.flush()
    os.write(ready_descriptor, b"r")
    signal.pause()


def run_scenario() -> tuple[bool, str]:
    with Cluster(2, image_size=FILE_SIZE // 2) as cluster:
        read_end, write_end = os.pipe()
        cluster.start_child(hold_mappings, cluster.get_path(0, "sparse"), write_end)
        os.close(write_end)
        if not os.read(read_end, 1):
            raise RuntimeError("hold_mappings failed")
        cluster.send_signal("client0", signal.SIGKILL)
        if not get_option("CONTROL", 0):
            cluster.send_signal("server0", signal.SIGKILL)
            cluster.run_command("start", "server0")
        try:
            write_file(cluster.get_path(1, "other"), b"data")
            result = "success"
        except OSError as error:
            result = format_error(error)
        usage = os.statvfs(cluster.get_path(1))
        return result != "success", f"result={result} free_mib={usage.f_bavail * usage.f_frsize >> 20}"


run_scenario_and_exit(run_scenario)
