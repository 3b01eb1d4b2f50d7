#!/usr/bin/python3
# reproduction: bug=permissions-19 set=long expected=pass
"""After a restore of the authority, `host revoke` reports success for a reinstalled host and revokes nothing.

The host was revoked and rejoined after the backup. The restored authority knows only its revoked
certificate, and takes the command for a repetition. CONTROL=1 omits the restore.
"""
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

from harness import WORK_DIRECTORY, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1


def get_outcome(function):
    """Return the result of function, or the errno name of its OSError."""
    try:
        return function()
    except OSError as error:
        return format_error(error)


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


def main():
    with Deployment() as deployment:

        def run_admin(*arguments, **options):
            return deployment.run_command("store1", *arguments, **options)

        authority_path = deployment.directory + "/store1"
        for index in 1, 2:
            deployment.add_server(index)
        run_admin("volume", "add", "projects", "store2:" + deployment.create_export("projects"))
        deployment.join_client("ws1")
        shutil.copytree(authority_path, authority_path + ".backup")
        run_admin("host", "revoke", "ws1")  # "Revoke or reinstall a host" in docs/guide/deployment.md
        deployment.join_client("ws1")
        path = deployment.start_mount("ws1", "ws1") + "/projects/file"
        write_file(path)
        if not IS_CONTROL:  # "Back up and restore the authority"
            deployment.processes["store1"].terminate()
            deployment.processes["store1"].wait()
            shutil.rmtree(authority_path)
            os.rename(authority_path + ".backup", authority_path)
            run_admin("init")
            deployment.start_process("store1", "store1", "server")
            time.sleep(10)
        command = run_admin("host", "revoke", "ws1", check=False)
        outcome = get_outcome(lambda: write_file(path, b"after the revocation")) or "written"
    return (
        command.returncode == 0 and outcome == "written",
        f"revoke_exit_status={command.returncode} output={(command.stdout + command.stderr).strip()!r} write_after_revoke={outcome}",
    )


run_main(main)
