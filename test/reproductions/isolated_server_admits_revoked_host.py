#!/usr/bin/env python3
# reproduction: bug=journal-21 set=long expected=the revoked host read b'secret'
"""A server that has missed a revocation, and reaches no other server, admits the revoked host.

CONTROL=1 keeps the authority running, from which the server gets the revocation.
"""
import time

from deployment import IS_CONTROL, read_file, run_script, try_call, write_file


def main(deployment):
    first, second = deployment.add_servers(2)
    deployment.run_admin("volume", "add", "assets", second.get_location("assets", creates=True))
    path = deployment.add_workstation().mountpoint + "/assets/file"
    write_file(path, b"secret")
    second.stop()
    exit_status = deployment.run_admin("host", "revoke", "ws1", check=False).returncode
    if not IS_CONTROL:
        first.stop()
    second.start()
    time.sleep(5)
    result = try_call(read_file, path)
    return result == b"secret", f"host revoke exited with {exit_status}, and the revoked host read {result}"


run_script(main)
