#!/usr/bin/python3
# reproduction: bug=differences-2 set=long expected=read=ETIMEDOUT
"""A call on a revoked workstation gives ETIMEDOUT for EACCES. CONTROL=1 revokes another workstation."""
from deployment import IS_CONTROL, read_file, run_script, try_call, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    workstation, other = (deployment.add_workstation() for _ in range(2))
    write_file(path := workstation.mountpoint + "/data/file", b"data")
    deployment.run_admin("host", "revoke", (other if IS_CONTROL else workstation).name)
    result = try_call(read_file, path)
    return result != (b"data" if IS_CONTROL else "EACCES"), f"read={result}"


run_script(main)
