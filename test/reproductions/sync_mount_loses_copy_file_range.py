#!/usr/bin/python3
# reproduction: bug=permissions-15 set=long expected=pass
"""On a mount with the option `sync`, data that copy_file_range has acknowledged is lost in a crash.

The server and the mount are killed when the call returns.
CONTROL=1 uses write instead of copy_file_range.
"""
import os
import signal
import subprocess
import sys
import traceback

from harness import Cluster, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1


def run_main(main):
    """Exit with 1 if main reports the bug, with 0 if not, and with 2 after an exception."""
    try:
        has_bug, result_line = main()
    except Exception as error:
        traceback.print_exc()
        print(f"setup_failed: {error!r}")
        sys.exit(2)
    print(result_line)
    sys.exit(int(has_bug))


ROUND_COUNT, DATA = 3, b"frame" * 100


def copy_and_kill(mountpoint, name, process_ids):
    write_file(f"{mountpoint}/source", DATA)
    source, target = os.open(f"{mountpoint}/source", os.O_RDONLY), os.open(f"{mountpoint}/{name}", os.O_CREAT | os.O_WRONLY)
    byte_count = os.write(target, DATA) if IS_CONTROL else os.copy_file_range(source, target, len(DATA))
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    return byte_count


def main():
    sizes = []
    with Cluster(1) as cluster:
        for index in range(ROUND_COUNT):
            os.mkdir(mountpoint := f"{cluster.local_directory}/sync{index}")
            mount = subprocess.Popen(
                [
                    cluster.binary,
                    "mount",
                    "--config",
                    cluster.directory + "/client0/config.toml",
                    "--source",
                    "nelfs:/vol0",
                    "-o",
                    "sync",
                    mountpoint,
                ],
                stderr=subprocess.PIPE,
                text=True,
            )
            try:
                if not any("msg=ready" in line for line in mount.stderr):
                    raise RuntimeError("the mount with -o sync did not start")
                byte_count = cluster.wait_for_result(
                    cluster.start_child(copy_and_kill, mountpoint, f"copy{index}", [cluster.get_pid("server0"), mount.pid])
                )
            finally:
                mount.kill()
                mount.wait()
                subprocess.run(["umount", "-lic", mountpoint], timeout=30)
            if byte_count != len(DATA):
                raise RuntimeError(f"the call returned {byte_count}, expected {len(DATA)}")
            cluster.run_command("start", "server0")
            sizes.append(os.stat(cluster.get_path(0, f"copy{index}")).st_size)
    return set(sizes) != {len(DATA)}, f"acknowledged_size={len(DATA)} sizes_after_restart={sizes}"


run_main(main)
