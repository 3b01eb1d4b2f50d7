#!/usr/bin/python3
# reproduction: bug=permissions-10 set=long expected=revoke_exit_status=0 read=readable
"""With a getent_command, `nelfs identity revoke USER` confirms while nslcd is stopped, and the user's access returns with it.

CONTROL=1 leaves nslcd running, so that the command fails for a user whom the directory still lists.
"""
import time

from harness import Cluster, run_scenario_and_exit, write_file
from revoke_confirms_without_reading_database import ANN_UID, IS_CONTROL, Directory, UserProcess


def run_scenario():
    with Directory({"ann": ANN_UID}) as directory, Cluster(1) as cluster:
        directory.configure_server(cluster, "server0", directory.prefix + ["getent"])
        write_file(path := cluster.get_path(0, "file"), b"readable")
        if not IS_CONTROL:
            directory.stop_nslcd()
        exit_status = cluster.run_admin("identity", "revoke", str(ANN_UID)).returncode
        if not IS_CONTROL:
            directory.start_nslcd()
        time.sleep(6)
        outcome = UserProcess(cluster, ANN_UID).execute(f"result = open({path!r}).read()")
    return exit_status == 0 and outcome == "readable", f"revoke_exit_status={exit_status} read={outcome}"


run_scenario_and_exit(run_scenario)
