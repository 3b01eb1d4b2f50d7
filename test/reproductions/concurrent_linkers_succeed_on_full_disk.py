#!/usr/bin/python3
# reproduction: bug=realwork-3 set=long expected=pass
"""realwork-3: of 12 concurrent links of 100 MiB into 260 MiB of free space, most exit with 0 and leave zeros in their output.

It needs gcc and mold. FILE_SYSTEM selects ext4 or xfs. FREE_MIB=2000 leaves room for all links.
"""
import filecmp
import os
import resource
import subprocess
import sys
import time
import traceback

from harness import Cluster, get_option, write_file

LINK_COUNT, ARRAY_SIZE = 12, 100 << 20
AS_USER = {"user": 65534, "group": 65534, "extra_groups": []}


def start_link(object_path: str, output_path: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(["gcc", "-fuse-ld=mold", object_path, "-o", output_path], stderr=subprocess.DEVNULL, **AS_USER)


def run_scenario(cluster: Cluster) -> tuple[bool, str]:
    local = cluster.local_directory
    os.chmod(local, 0o777)
    write_file(local + "/main.c", f"char table[{ARRAY_SIZE}] = {{1}}; int main() {{ return 0; }}".encode())
    subprocess.run(["gcc", "-c", local + "/main.c", "-o", local + "/main.o"], check=True)
    write_file(local + "/data", os.urandom(ARRAY_SIZE))
    subprocess.run(["objcopy", f"--update-section=.data={local}/data", local + "/main.o"], check=True)
    if start_link(local + "/main.o", local + "/program").wait():
        raise RuntimeError("the reference link failed")
    usage = os.statvfs(cluster.get_path(0))
    filler_size = usage.f_bavail * usage.f_frsize - (int(get_option("FREE_MIB", 260)) << 20)
    subprocess.run(["fallocate", "-l", str(filler_size), cluster.get_path(0, "filler")], check=True, **AS_USER)

    start = time.monotonic()
    links = [start_link(local + "/main.o", cluster.get_path(index % 2, f"program{index}")) for index in range(LINK_COUNT)]
    succeeded = [index for index, link in enumerate(links) if link.wait() == 0]
    seconds = time.monotonic() - start
    corrupt = [index for index in succeeded if not filecmp.cmp(local + "/program", cluster.get_path(1, f"program{index}"), shallow=False)]
    return bool(corrupt), f"success_count={len(succeeded)} corrupt_count={len(corrupt)} seconds={seconds:.1f}"


try:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.umask(0o022)
    with Cluster(2, 1, ["--file-system", get_option("FILE_SYSTEM", "ext4")], image_size=3 << 30) as started:
        has_bug, result_line = run_scenario(started)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(result_line)
sys.exit(int(has_bug))
