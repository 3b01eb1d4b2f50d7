#!/usr/bin/env python3
# reproduction: bug=realwork-3 set=quick expected=pass
"""On a full volume, a linker that writes through a shared mapping exits with 0 and leaves an output
of the right size that contains zeros. On a local disk the store raises SIGBUS and the link fails.

Usage: linker_succeeds_on_full_disk.py NELFS_BINARY. It needs gcc and mold, or another linker in
LINKER. CONTROL=1 leaves the disk empty.
"""
import os
import resource
import shutil
import subprocess
import sys

from harness import Cluster, get_option, write_file

ARRAY_SIZE, FREE_SIZE = 24 << 20, 4 << 20


def run_as_user(*arguments):
    return subprocess.run(arguments, capture_output=True, text=True, timeout=120, user=65534, group=65534, extra_groups=[])


def link_program(object_path, output_path):
    """Return the linker's exit status and message."""
    result = run_as_user("gcc", "-fuse-ld=" + get_option("LINKER", "mold"), object_path, "-o", output_path)
    return result.returncode, (result.stderr.splitlines() or [""])[0]


def read_file(path):
    with open(path, "rb") as source:
        return source.read()


try:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.umask(0o022)
    with Cluster(image_size=1 << 30) as cluster:
        local = cluster.local_directory
        os.chmod(local, 0o777)
        write_file(local + "/main.c", f"char table[{ARRAY_SIZE}] = {{[0 ... 4095] = 1}}; int main() {{ return 0; }}".encode())
        subprocess.run(["gcc", "-c", local + "/main.c", "-o", local + "/main.o"], check=True)
        write_file(local + "/data", os.urandom(ARRAY_SIZE))
        subprocess.run(["objcopy", f"--update-section=.data={local}/data", local + "/main.o"], check=True)
        if (reference := link_program(local + "/main.o", local + "/program"))[0]:
            raise RuntimeError(f"the reference link failed: {reference}")
        # The server's own disk, outside the export, is the local disk of the comparison.
        os.mkdir(disk_directory := cluster.directory + "/server0/disk/comparison")
        os.chmod(disk_directory, 0o777)
        for directory in cluster.directory + "/server0", cluster.directory + "/server0/disk":
            os.chmod(directory, 0o755)
        if not get_option("CONTROL", 0):
            usage = os.statvfs(cluster.get_path(0))
            run_as_user(
                "fallocate", "-l", str(usage.f_bavail * usage.f_frsize - FREE_SIZE), cluster.get_path(0, "filler")
            ).check_returncode()
        local_status, local_message = link_program(local + "/main.o", disk_directory + "/program")
        shutil.rmtree(disk_directory)
        status, message = link_program(local + "/main.o", cluster.get_path(0, "program"))
        expected, actual = read_file(local + "/program"), b"" if status else read_file(cluster.get_path(1, "program"))
except Exception as error:
    print(f"SETUP FAILED: {error!r}")
    sys.exit(2)
wrong_count = (
    0 if status else sum(actual[offset : offset + 4096] != expected[offset : offset + 4096] for offset in range(0, len(expected), 4096))
)
print(
    f"{'BUG' if wrong_count else 'OK'}: on the mount the link exited with {status} {message!r}, and {wrong_count} of {len(expected) // 4096 + 1} pages "
    f"are wrong; on the local disk it exited with {local_status} {local_message!r}"
)
sys.exit(int(wrong_count > 0))
