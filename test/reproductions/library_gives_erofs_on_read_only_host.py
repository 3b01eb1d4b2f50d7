#!/usr/bin/python3
# reproduction: bug=readers-1 set=quick expected=pass
"""readers-1: under `nelfs run`, a read-only host gets EROFS from O_CREAT and mkdir on names that exist."""
import os
import sys

from deployment import Deployment, run_command, run_script, write_file

PROGRAM = """
import errno, os, sys
for call in (lambda: os.open(sys.argv[1] + "/lock", os.O_RDONLY | os.O_CREAT), lambda: os.mkdir(sys.argv[1] + "/directory")):
    try:
        call()
        print("ok")
    except OSError as error:
        print(errno.errorcode[error.errno])
"""


def run_scenario(deployment: Deployment) -> tuple[bool, str]:
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "show", server.get_location("show", creates=True))
    writer, reader = deployment.add_workstation(), deployment.add_workstation()
    write_file(writer.mountpoint + "/show/lock")
    os.mkdir(writer.mountpoint + "/show/directory")
    deployment.run_admin("export", "set", "show", "--rw", writer.name, "--ro", reader.name)
    command = [sys.executable, "-c", PROGRAM, reader.mountpoint + "/show"]
    library, mount = (run_command(*launcher, *command).stdout.split() for launcher in ([deployment.binary, "run", "--"], []))
    return not library == mount == ["ok", "EEXIST"], f"mount={mount} library={library}"


run_script(run_scenario)
