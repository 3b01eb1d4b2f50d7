#!/usr/bin/python3
# reproduction: bug=history-9 set=long expected=pass
"""Under `nelfs run`, mkdir and open(O_CREAT) give ESTALE while another client renames their parent directory. No fault.

client0 moves a directory between two parents. Four processes on client1 create and remove entries in it by either path;
a local disk gives them only success or ENOENT. CONTROL=1 runs them without `nelfs run`.
"""
import collections
import json
import os
import random
import signal
import subprocess
import sys
import time

from harness import Cluster, format_error, get_option

DURATION_SECONDS = 20


def change_entries(root):
    errors, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    functions = {
        "mkdir": os.mkdir,
        "rmdir": os.rmdir,
        "stat": os.stat,
        "create": lambda path: os.close(os.open(path + "-file", os.O_CREAT)),
    }
    while time.monotonic() < deadline:
        operation = random.choice(list(functions))
        errors["calls"] += 1
        try:
            functions[operation](f"{root}/{random.choice(['left', 'right'])}/moved/entry")
        except (FileNotFoundError, FileExistsError):
            pass
        except OSError as error:
            errors[f"{operation} {format_error(error)}"] += 1
    print(json.dumps(errors))


def move_directory(root):
    while True:
        for source, target in (("left", "right"), ("right", "left")):
            os.rename(f"{root}/{source}/moved", f"{root}/{target}/moved")
            time.sleep(0.005)


if sys.argv[1] == "--worker":
    sys.exit(change_entries(sys.argv[2]))
signal.alarm(150)
signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
try:
    with Cluster(2) as cluster:
        os.makedirs(cluster.get_path(0, "left/moved"))
        os.mkdir(cluster.get_path(0, "right"))
        mover = cluster.start_child(move_directory, cluster.get_path(0))
        command = [] if get_option("CONTROL", 0) else [cluster.binary, "run", "--"]
        command += [sys.executable, os.path.abspath(__file__), "--worker", cluster.get_path(1).rstrip("/")]
        workers = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(4)]
        errors = sum((collections.Counter(json.loads(worker.communicate(timeout=90)[0])) for worker in workers), collections.Counter())
        cluster.kill_child(mover)
except Exception as error:
    print(f"set-up failed: {error!r}")
    sys.exit(2)
call_count = errors.pop("calls")
print(f"wrong_errors={dict(errors)} in {call_count} calls")
sys.exit(bool(errors))
