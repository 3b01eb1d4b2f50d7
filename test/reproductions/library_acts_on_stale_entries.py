#!/usr/bin/python3
# reproduction: bug=client-8 set=quick expected=pass
"""Under `nelfs run`, the kernel applies a mutation to the file or directory that had the name earlier.

Each case runs on client 0 after client 1 has renamed a file or directory and made a new one with its name.
The result with the library is compared with the local disk's. CONTROL=1 uses the mount without the library.
"""
import json
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option

IS_CONTROL = get_option("CONTROL", 0) == 1
PROGRAM = """
import ctypes, errno, json, os, struct, sys, time
libc, (own, other) = ctypes.CDLL(None, use_errno=True), sys.argv[1:]
IN_MODIFY, IN_CREATE, IN_DELETE_SELF, AT_FDCWD, AT_SYMLINK_FOLLOW = 0x2, 0x100, 0x400, -100, 0x400

def add_watch(path, mask):
    descriptor = libc.inotify_init1(os.O_NONBLOCK)
    libc.inotify_add_watch(descriptor, path.encode(), mask)
    return descriptor

def read_first_event(descriptor):
    try:
        return hex(struct.unpack_from("iI", os.read(descriptor, 4096))[1])
    except BlockingIOError:
        return None

def rotate_and_unlink(name):
    os.rename(f"{other}/{name}", f"{other}/{name}.1")
    os.mknod(f"{other}/{name}")
    os.unlink(f"{own}/{name}")

results = {}
descriptor = os.open(own + "/open", os.O_CREAT)
rotate_and_unlink("open")
failed = libc.linkat(AT_FDCWD, b"/proc/self/fd/%d" % descriptor, AT_FDCWD, (own + "/link").encode(), AT_SYMLINK_FOLLOW)
results["linkat_of_rotated_file"] = errno.errorcode[ctypes.get_errno()] if failed else "ok"

os.mknod(own + "/watched")
watch = add_watch(own + "/watched", IN_MODIFY | IN_DELETE_SELF)
rotate_and_unlink("watched")
os.truncate(own + "/watched.1", 1)
results["event_of_rotated_file"] = read_first_event(watch)

os.mkdir(own + "/output")
watch = add_watch(own + "/output", IN_CREATE)
os.rename(other + "/output", other + "/previous")
os.mkdir(other + "/output")
descriptor = os.open(own + "/output/file", os.O_CREAT)
os.listdir(own + "/previous")
results["path_of_created_file"] = os.readlink(f"/proc/self/fd/{descriptor}").removeprefix(own)
results["event_of_previous_directory"] = read_first_event(watch)
print(json.dumps(results))
"""


def run_program(prefix, own_directory, other_directory):
    os.mkdir(own_directory)
    command = [*prefix, sys.executable, "-c", PROGRAM, own_directory, other_directory]
    return json.loads(subprocess.run(command, capture_output=True, check=True, timeout=60).stdout)


def main():
    with Cluster(2) as cluster:
        expected = run_program([], *[cluster.local_directory + "/test"] * 2)
        actual = run_program([] if IS_CONTROL else [cluster.binary, "run", "--"], cluster.get_path(0, "test"), cluster.get_path(1, "test"))
    differences = [f"{name}={actual[name]} (local: {expected[name]})" for name in expected if actual[name] != expected[name]]
    return bool(differences), f"differences={differences}"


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


run_main(main)
