#!/usr/bin/python3
# reproduction: bug=journal-33 set=long expected=stat_after_2_s=ok stat_after_30_s=ETIMEDOUT
"""While one chmod is overdue on a frozen disk, another client cannot stat another file. CONTROL=1 omits the chmod."""
import os
import threading
import time

from deployment import IS_CONTROL, run_script, try_call, write_file


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    first, second = (deployment.add_workstation().mountpoint + "/data" for _ in range(2))
    write_file(first + "/file")
    write_file(second + "/other")
    time.sleep(3)
    mutation, results = threading.Thread(target=try_call, args=(os.chmod, first + "/file", 0o600)), []
    with server.prepare_freeze() as freeze:
        freeze()
        if not IS_CONTROL:
            mutation.start()
        for delay in 2, 28:
            time.sleep(delay)
            results.append(try_call(lambda: os.stat(second + "/other") and "ok"))
    return results != ["ok", "ok"], f"stat_after_2_s={results[0]} stat_after_30_s={results[1]}"


run_script(main)
