#!/usr/bin/python3
# reproduction: bug=realwork-17 set=long expected=nelfs=sleep
"""/proc/PID/exe keeps the old name after another client has renamed the running program's file."""
import os
import shutil
import subprocess
import time

from harness import compare_with_local_disk


def rename_running_program(first, second):
    shutil.copy(shutil.which("sleep"), first + "sleep")
    with subprocess.Popen([second + "sleep", "60"]) as program:
        time.sleep(3)
        os.rename(first + "sleep", first + "previous")
        time.sleep(3)
        path = os.readlink(f"/proc/{program.pid}/exe")
        program.kill()
    return os.path.basename(path)


compare_with_local_disk(rename_running_program)
