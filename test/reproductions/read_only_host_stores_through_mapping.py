#!/usr/bin/python3
# reproduction: bug=readers-2 set=quick expected=pass
"""readers-2: a host that has become read-only goes on changing a file, by stores to a mapping that it makes afterwards."""
import mmap
import os

from deployment import Deployment, read_file, run_script, try_call, write_file

STORE_COUNT = 5


def store_byte(descriptor: int, offset: int) -> None:
    """The kernel makes the store, so a failed page fault gives EFAULT instead of SIGBUS."""
    with mmap.mmap(descriptor, STORE_COUNT) as mapping, open("/dev/zero", "rb", buffering=0) as zeros:
        with memoryview(mapping)[offset : offset + 1] as target:
            zeros.readinto(target)
        mapping.flush()


def run_scenario(deployment: Deployment) -> tuple[bool, str]:
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "show", server.get_location("show", creates=True))
    writer, reader = deployment.add_workstation(), deployment.add_workstation()
    write_file(path := writer.mountpoint + "/show/shot", b"x" * STORE_COUNT)
    descriptor = os.open(reader.mountpoint + "/show/shot", os.O_RDWR)
    deployment.run_admin("export", "set", "show", "--rw", writer.name, "--ro", reader.name)
    write_result = try_call(os.pwrite, descriptor, b"y", 0)
    store_results = {try_call(store_byte, descriptor, offset) for offset in range(STORE_COUNT)}
    written_store_count = read_file(path).count(0)
    line = f"write_result={write_result} store_results={store_results} written_store_count={written_store_count}"
    return write_result != "EROFS" or written_store_count > 0 or None in store_results, line


run_script(run_scenario)
