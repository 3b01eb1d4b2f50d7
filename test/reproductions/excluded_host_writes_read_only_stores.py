#!/usr/bin/python3
# reproduction: bug=readers-4 set=quick expected=pass
"""readers-4: a store that a host has made while it was read-only is written once that host has lost all access."""
import ctypes
import mmap
import os

from deployment import Deployment, read_file, run_script, write_file


def run_scenario(deployment: Deployment) -> tuple[bool, str]:
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "show", server.get_location("show", creates=True))
    writer, reader = deployment.add_workstation(), deployment.add_workstation()
    write_file(path := writer.mountpoint + "/show/shot", b"old")
    descriptor = os.open(reader.mountpoint + "/show/shot", os.O_RDWR)
    deployment.run_admin("export", "set", "show", "--rw", writer.name, "--default", "ro")
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    address = ctypes.c_void_p(libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
    os.close(descriptor)  # A child process would close its copy, which writes the page back.
    source, target = os.pipe()
    os.write(target, b"new")
    libc.read(source, address, ctypes.c_size_t(3))  # The kernel makes the store, so a failed page fault raises no SIGBUS.
    deployment.run_admin("export", "set", "show", "--default", "none")
    content = read_file(path)
    libc.munmap(address, ctypes.c_size_t(3))
    return content != b"old", f"content={content!r}"


run_script(run_scenario)
