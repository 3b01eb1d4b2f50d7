#!/usr/bin/python3
# reproduction: bug=client-9 set=quick expected=pass
"""Three calls whose results under `nelfs run` differ from the local disk's. CONTROL=1 uses the mount without the library."""
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option

IS_CONTROL = get_option("CONTROL", 0) == 1
PROLOGUE = """
import ctypes, os, resource, shutil, sys
libc = ctypes.CDLL(None)
os.chdir(sys.argv[1])
os.makedirs("root/bin")
shutil.copy("/bin/true", "root/bin/true")
"""
CASES = {
    # The open fails with EMFILE, so nobody has the file open for writing.
    "execve_after_failed_open": """
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 100))
libc.open(b"root/bin/true", os.O_WRONLY)
resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
try:
    print(os.waitpid(os.posix_spawn(sys.argv[2] + "/root/bin/true", ["true"], {}), 0)[1])
except OSError as error:
    print(error.strerror)
""",
    # access(2) checks root with its permitted capabilities.
    "access_without_effective_capabilities": """
os.chown("root/bin/true", 5, 5)
os.chmod("root/bin/true", 0o600)
header, sets = (ctypes.c_uint * 2)(0x20080522, 0), (ctypes.c_uint * 6)()
libc.capget(header, sets)
sets[0] = sets[3] = 0
libc.capset(header, sets)
print(os.access("root/bin/true", os.R_OK))
""",
    # ".." stays at the process's root, also when the working directory is above it.
    "dotdot_at_root": """
os.mknod("outside")
os.chroot("root")
print(os.path.exists("root/../outside"))
""",
}


def run_case(prefix, name, own_parent, other_parent):
    os.mkdir(own_parent + name)
    command = [*prefix, sys.executable, "-c", PROLOGUE + CASES[name], own_parent + name, other_parent + name]
    return subprocess.run(command, capture_output=True, text=True, check=True, timeout=60).stdout.strip()


def main():
    differences = []
    with Cluster(2) as cluster:
        for name in CASES:
            expected = run_case([], name, *[cluster.local_directory + "/"] * 2)
            actual = run_case([] if IS_CONTROL else [cluster.binary, "run", "--"], name, cluster.get_path(0), cluster.get_path(1))
            if actual != expected:
                differences.append(f"{name}={actual} (local: {expected})")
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
