#!/usr/bin/python3
# reproduction: bug=journal-11 set=long expected=read=b'old'
"""A stale standby takes over, and serves old data, after a coordinator has lost the record that it was dropped.

The standby is down while the primary and a third coordinator record that. Then both of those die, and the third returns
with an earlier copy of its coordinator_directory and its witnesses. CONTROL=1 keeps both directories.
"""
import shutil
import signal

from deployment import IS_CONTROL, read_file, run_command, run_script, try_call, write_file


def main(deployment):
    third, primary, standby = deployment.add_servers(3)
    deployment.run_admin("volume", "add", "data", primary.get_location("data", creates=True), standby.get_location("data"))
    deployment.run_admin("volume", "wait-sync")
    writer, reader = (deployment.add_workstation() for _ in range(2))
    write_file(writer.mountpoint + "/data/file", b"old")
    reader.stop()
    standby.process.send_signal(signal.SIGSTOP)  # first, so that its member has seen no more than the copy
    third.stop(signal.SIGKILL)
    standby.stop(signal.SIGKILL)
    restored_paths = third.directory + "/etcd", third.config_directory + "/witnesses"
    for path in restored_paths:
        run_command("cp", "-a", path, path + ".snapshot")
    third.start()
    write_file(writer.mountpoint + "/data/file", b"new")
    writer.stop()
    for server in primary, third:
        server.stop(signal.SIGKILL)
    for path in () if IS_CONTROL else restored_paths:
        shutil.rmtree(path)
        shutil.move(path + ".snapshot", path)
    for host in standby, third, reader:
        host.start()
    result = try_call(read_file, reader.mountpoint + "/data/file")
    return result == b"old", f"acknowledged=b'new' read={result}"


run_script(main)
