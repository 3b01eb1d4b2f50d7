"""Starts each compared file system on its own loop device, with two mounts."""

import contextlib
import dataclasses
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

NAMES = ["local", "nelfs", "nelfs-run", "moosefs", "ceph", "sshfs"]
START_PEER = Path(__file__).with_name("start-peer")
# The size and format of the images of `nelfs cluster up`; see internal/dev/loopimage.
IMAGE_SIZE = 128 << 30
FORMAT_COMMAND = "mkfs.ext4 -q -b 4096 -I 256 -i 16384 -m 0 -O has_journal,^fast_commit,^resize_inode -E lazy_itable_init,lazy_journal_init=0,nodiscard -J size=64"


@dataclasses.dataclass(frozen=True)
class Machine:
    nelfs: Path
    server_cpus: str
    client_cpus: str


@dataclasses.dataclass(frozen=True)
class FileSystem:
    name: str
    mount: Path
    second_mount: Path
    device_number: int  # of the loop device with the server's data
    command_prefix: list[str | Path]  # runs a program on the workstation

    def count_flushes(self) -> int:
        """Returns the device's completed flush requests; see Documentation/block/stat.rst in Linux."""
        return int(Path(f"/sys/dev/block/{os.major(self.device_number)}:{os.minor(self.device_number)}/stat").read_text().split()[15])


def run_command(*arguments: str | Path, directory: Path | None = None) -> str:
    """Returns the standard output. The error of a failed command has its messages."""
    result = subprocess.run(arguments, cwd=directory, capture_output=True, text=True, errors="replace")
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, arguments))} exited with {result.returncode}: {result.stderr[-2000:].strip()}")
    return result.stdout


@contextlib.contextmanager
def attach_device(image: Path) -> Iterator[Path]:
    with image.open("xb") as file:
        file.truncate(IMAGE_SIZE)
    device = Path(run_command("losetup", "--find", "--show", image).strip())
    try:
        yield device
    finally:
        run_command("losetup", "--detach", device)


@contextlib.contextmanager
def mount_ext4(device: Path, mountpoint: Path) -> Iterator[Path]:
    run_command("env", "UNIX_IO_NOZEROOUT=1", *FORMAT_COMMAND.split(), device)
    run_command("mount", "--mkdir", "-o", "noinit_itable", device, mountpoint)
    try:
        yield mountpoint
    finally:
        run_command("umount", "--lazy", mountpoint)  # A killed server may still be closing its files.


def start_nelfs(name: str, directory: Path, machine: Machine, cleanup: contextlib.ExitStack) -> FileSystem:
    cleanup.callback(run_command, machine.nelfs, "cluster", "down", "--dir", directory)
    run_command("taskset", "-c", machine.server_cpus, machine.nelfs, "cluster", "up", "--dir", directory, "--servers", "1")
    prefix: list[str | Path] = ["taskset", "-c", machine.client_cpus]
    for client in "client0", "client1":
        os.kill(int((directory / client / "pid").read_text()), signal.SIGTERM)
        run_command(*prefix, machine.nelfs, "cluster", "start", "--dir", directory, client)
    if name == "nelfs-run":
        prefix += [machine.nelfs, "run", "--"]
    return FileSystem(name, directory / "mnt/client0/vol0", directory / "mnt/client1/vol0", (directory / "server0/disk").stat().st_dev, prefix)


def start_file_system(name: str, directory: Path, machine: Machine, cleanup: contextlib.ExitStack) -> FileSystem:
    """Creates directory, and registers in cleanup what stops the file system."""
    directory.mkdir()
    if name.startswith("nelfs"):
        return start_nelfs(name, directory, machine, cleanup)
    device = cleanup.enter_context(attach_device(directory / "disk.img"))
    disk = device if name == "ceph" else cleanup.enter_context(mount_ext4(device, directory / "disk"))
    mounts = disk, disk
    if name != "local":
        peer_directory = directory / "peer"
        run_command(START_PEER, name, peer_directory, disk, machine.server_cpus, machine.client_cpus)
        cleanup.callback(run_command, START_PEER, "stop", peer_directory)
        mounts = peer_directory / "mnt0", peer_directory / "mnt1"
    return FileSystem(name, *mounts, device.stat().st_rdev, ["taskset", "-c", machine.client_cpus])
