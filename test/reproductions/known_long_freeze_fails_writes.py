#!/usr/bin/env python3
# reproduction: bug=journal-40 set=long expected='write': 'ETIMEDOUT'
"""Known row 40: the documented backup freeze fails writes, and then the mount's reads, if the snapshot takes over 25 s.

CONTROL=1 freezes for 5 s in place of 28 s.
"""
import os
import threading
import time

from deployment import IS_CONTROL, read_file, run_script, try_call, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "renders", server.get_location("renders", creates=True))
    directory, results = deployment.add_workstation().mountpoint + "/renders", {}
    write_file(directory + "/scene", b"text")
    descriptor = os.open(directory + "/job.log", os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC)

    def write_and_read():
        results["write"] = try_call(os.write, descriptor, b"line\n")
        results["read of another file"] = try_call(read_file, directory + "/scene")

    writer = threading.Thread(target=write_and_read)
    with server.prepare_freeze() as freeze:
        freeze()
        writer.start()
        time.sleep(5 if IS_CONTROL else 28)
    writer.join()
    time.sleep(1)
    results["write after the thaw"] = try_call(os.write, descriptor, b"line\n")
    return any(isinstance(result, str) for result in results.values()), str(results)


run_script(main)
