#!/usr/bin/python3
# reproduction: bug=permissions-16 set=quick expected=pass
"""`host grant-root` that overlaps `host revoke` leaves the revoked name with root.

Both commands succeed, which no order of the two allows together with that result, and the host has
root when it rejoins. CONTROL=1 runs the two commands one after the other.
"""
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import traceback

from harness import WORK_DIRECTORY, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1


def run_main(main):
    """Exit with 1 if main reports the bug, with 0 if not, and with 2 after an exception."""
    try:
        has_bug, result_line = main()
    except Exception as error:
        traceback.print_exc()
        print(f"setup_failed: {error!r}")
        sys.exit(2)
    print(result_line)
    sys.exit(int(has_bug))


class Deployment:
    """Hosts made by `nelfs init` and `nelfs join`, each with its own configuration directory and loopback address."""

    def __init__(self):
        self.binary, self.processes, self.mountpoints = os.path.abspath(sys.argv[1]), {}, []

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        os.makedirs(WORK_DIRECTORY, exist_ok=True)
        self.directory = tempfile.mkdtemp(prefix="deployment-", dir=WORK_DIRECTORY)
        os.chmod(self.directory, 0o755)
        self.disk = self.directory + "/disk"
        subprocess.run(
            f"truncate -s 4G {self.disk}.img && mkfs.ext4 -q {self.disk}.img && mkdir {self.disk} && mount -o loop {self.disk}.img {self.disk}",
            shell=True,
            check=True,
        )
        self.address_prefix = f"127.{random.randrange(1, 255)}.{random.randrange(256)}."
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.send_signal(signal.SIGCONT)
            process.terminate()
        for process in self.processes.values():
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        for mountpoint in self.mountpoints:
            subprocess.run(["umount", "-lic", mountpoint], capture_output=True, timeout=30)
        if os.environ.get("SHOW_LOGS"):
            subprocess.run(f"tail -n {os.environ['SHOW_LOGS']} {self.directory}/*.log | cut -c1-330", shell=True)
        subprocess.run(["umount", "-l", self.disk], timeout=60)
        subprocess.run(["rm", "-rf", "--one-file-system", self.directory], timeout=60)

    def get_environment(self, host):
        return {**os.environ, "NELFS_CONFIG_DIR": f"{self.directory}/{host}"}

    def run_command(self, host, *arguments, check=True):
        result = subprocess.run([self.binary, *arguments], env=self.get_environment(host), capture_output=True, text=True, timeout=120)
        if result.returncode and check:
            raise RuntimeError(f"nelfs {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, name, host, *arguments):
        log_path = f"{self.directory}/{name}.log"
        with open(log_path, "a") as log:
            offset = log.tell()
            self.processes[name] = subprocess.Popen([self.binary, *arguments], env=self.get_environment(host), stderr=log, stdout=log)
        deadline = time.monotonic() + 40
        while "msg=ready" not in (text := open(log_path).read()[offset:]):
            if time.monotonic() > deadline or self.processes[name].poll() is not None:
                raise RuntimeError(f"{name} is not ready: {text}")
            time.sleep(0.05)

    def add_server(self, index, *options):
        """Enroll and start storeINDEX. store1 is the authority."""
        name, address = f"store{index}", f"{self.address_prefix}{index}:16540"
        command = (
            ["init"]
            if index == 1
            else ["join", self.run_command("store1", "token", "create", "--role", "server", "--name", name).stdout.strip()]
        )
        self.run_command(
            name, *command, "--name", name, "--metrics=false", "--address", address, "--listen", address, "--identity", "client", *options
        )
        with open(config_path := f"{self.directory}/{name}/server.toml") as config_file:
            lines = [line for line in config_file if not line.startswith("coordinator_directory")]
        write_file(config_path, f'coordinator_directory = "{self.disk}/{name}-etcd"\n{"".join(lines)}'.encode())
        self.start_process(name, name, "server")

    def join_client(self, name):
        token = self.run_command("store1", "token", "create", "--name", name).stdout.strip()
        self.run_command(name, "join", token, "--name", name, "--metrics=false", "--mountpoint", f"{self.directory}/{name}-mnt")

    def start_mount(self, name, host, *options):
        """Return the mountpoint of a new mount on host."""
        os.makedirs(mountpoint := f"{self.directory}/{name}-mnt", exist_ok=True)
        self.mountpoints.append(mountpoint)
        self.start_process(name, host, "mount", *options, mountpoint)
        return mountpoint

    def create_export(self, name):
        os.makedirs(path := f"{self.disk}/{name}")
        os.chmod(path, 0o1777)
        return path


ROUND_COUNT = 10


def main():
    root_count = 0
    with Deployment() as deployment:
        deployment.add_server(1)
        deployment.run_command("store1", "volume", "add", "projects", "store1:" + deployment.create_export("projects"))
        for index in range(ROUND_COUNT):
            deployment.join_client(name := f"ws{index}")
            commands = []
            for verb in "grant-root", "revoke":
                commands.append(
                    subprocess.Popen(
                        [deployment.binary, "host", verb, name],
                        env=deployment.get_environment("store1"),
                        stdout=subprocess.DEVNULL,
                        stderr=subprocess.DEVNULL,
                    )
                )
                if IS_CONTROL:
                    commands[-1].wait()
            if [command.wait() for command in commands][1]:
                raise RuntimeError(f"host revoke {name} failed")
            deployment.join_client(name)
            write_file(path := f"{deployment.start_mount(name, name)}/projects/{name}")
            root_count += os.stat(path).st_uid == 0
    return root_count > 0, f"rejoined_hosts_with_root={root_count} of {ROUND_COUNT}"


run_main(main)
