#!/usr/bin/python3
# reproduction: bug=13-8 set=long expected=pass
"""The mount's live heap after ROUNDS stat walks of 96,000 files, each followed by 22 s without calls."""
import os
import signal
import socket
import subprocess
import sys
import time
import urllib.request

from harness import Cluster, WORK_DIRECTORY, get_option, write_file

with Cluster(1) as cluster:
    for node in ("client0", "server0"):
        cluster.send_signal(node, signal.SIGTERM)
        time.sleep(1)
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        address = "127.0.0.1:%d" % probe.getsockname()[1]
    config_path = cluster.directory + "/client0/config.toml"
    write_file(config_path, (f"pprof_listen = '{address}'\n" + open(config_path).read()).encode())
    for index in range(960):
        directory = f"{cluster.directory}/server0/disk/export/tree/{index % 8}/{index}"
        os.makedirs(directory)
        for number in range(100):
            os.mknod(f"{directory}/frame.{number}")
    for node in ("server0", "client0"):
        cluster.run_command("start", node)

    def read_profile(name):
        return urllib.request.urlopen(f"http://{address}/debug/pprof/{name}").read().decode()

    def get_live_heap_mib():
        for _ in range(3):
            profile = read_profile("heap?gc=1&debug=1")
        return int(profile.split("# HeapAlloc = ")[1].split()[0]) >> 20

    sizes = [get_live_heap_mib()]
    for _ in range(get_option("ROUNDS", 3)):
        subprocess.run(f"seq 0 7 | xargs -P8 -I@ find {cluster.get_path(0)}tree/@ -empty > /dev/null", shell=True)
        end, largest = time.monotonic() + 22, ""
        while time.monotonic() < end:
            profile = read_profile("goroutine?debug=1")
            time.sleep(0.02)
            if not largest or int(profile.split()[3]) > int(largest.split()[3]):
                largest = profile
        sizes.append(get_live_heap_mib())
        print(
            f"live heap {sizes[-1]} MiB, peak RSS {cluster.read_status('client0', 'VmHWM') >> 10} MiB, peak goroutine count {largest.split()[3]}",
            flush=True,
        )
        write_file(WORK_DIRECTORY + "/goroutines.txt", largest.encode())
print(f"live_heap_mib={sizes}")
sys.exit(sizes[-1] > sizes[0] + 100)
