#!/usr/bin/python3 -B
"""Runs one round of jobs, a build or semantic checks on a local disk, nelfs and other network file systems.

It needs root and the packages that journal/peers.md lists. All file systems get the same CPUs and
equal loop devices. Each case runs on all of them in a random order before the next starts.
Times are in milliseconds. A failed or wrong job on a local disk or nelfs ends the command with 1.
"""

import argparse
import contextlib
import json
import random
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from file_systems import NAMES, FileSystem, Machine, run_command, start_file_system
from semantics import check_semantics

JOBS = ["job-build", "job-import", "job-git", "job-copy", "job-extract"]
PEER_NAMES = {"moosefs", "ceph", "sshfs"}
Row = dict[str, str]  # a value for each file system's name


def measure_each(file_systems: list[FileSystem], measure: Callable[[FileSystem], str]) -> Row:
    row = {}
    for file_system in random.sample(file_systems, len(file_systems)):
        start = time.monotonic()
        row[file_system.name] = measure(file_system)
        print(f"{file_system.name}: {row[file_system.name]} ms, {time.monotonic() - start:.1f} s with its preparation and check", file=sys.stderr)
    return row


def run_bench(file_system: FileSystem, job: str, options: argparse.Namespace, *arguments: str | Path) -> str:
    command = [options.nelfs, "bench", file_system.mount, "--cases", job, "--runs", "1", "--job-size", options.job_size, "--json", *arguments]
    return f"{json.loads(run_command(*file_system.command_prefix, *command))[0]['median']['mean_ns'] / 1e6:.0f}"


def time_job(file_system: FileSystem, job: str, options: argparse.Namespace) -> str:
    """The second mount writes the job's inputs and checks its results. A peer's failure is a result, not an error."""
    try:
        return run_bench(file_system, job, options, "--peer", file_system.second_mount)
    except RuntimeError as error:
        if file_system.name not in PEER_NAMES:
            raise
        print(f"{file_system.name} fails {job}: {error}", file=sys.stderr)
        return "wrong" if "wrong result" in str(error) else "failed"


def time_script(file_system: FileSystem, script: str) -> str:
    start = time.monotonic()
    run_command(*file_system.command_prefix, "sh", "-ec", script, directory=file_system.mount / "project")
    return f"{(time.monotonic() - start) * 1000:.0f}"


def unpack_project(file_system: FileSystem, archive: Path) -> None:
    directory = file_system.second_mount / "project"
    directory.mkdir()
    run_command("tar", "--no-same-owner", "-xf", archive, "-C", directory)
    run_command("sync", "--file-system", directory)


def measure_build(file_systems: list[FileSystem], options: argparse.Namespace) -> dict[str, Row]:
    """The second mount unpacks the sources and checks the result, so the build starts with empty client caches."""
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda file_system: unpack_project(file_system, options.archive), file_systems))
    rows: dict[str, Row] = {"build": {}, "rebuild": {}, "check": {}}
    for file_system in random.sample(file_systems, len(file_systems)):
        for name in "build", "rebuild":
            rows[name][file_system.name] = time_script(file_system, options.build)
        rows["check"][file_system.name] = run_command("sh", "-ec", options.check, directory=file_system.second_mount / "project").strip()
    if len(set(rows["check"].values())) != 1:
        raise RuntimeError(f"the outputs of --check differ: {rows['check']}")
    del rows["check"]
    return rows


def measure_jobs(file_systems: list[FileSystem], options: argparse.Namespace) -> dict[str, Row]:
    rows = {job: measure_each(file_systems, lambda file_system: time_job(file_system, job, options)) for job in JOBS}
    return rows | {"job-render/one-mount": measure_each(file_systems, lambda file_system: run_bench(file_system, "job-render", options))}


def measure_shared_render(file_systems: list[FileSystem], options: argparse.Namespace) -> dict[str, Row]:
    """Workers on both mounts append to one log. It is apart from the jobs because MooseFS and CephFS take 30 s or more."""
    return {"job-render": measure_each(file_systems, lambda file_system: time_job(file_system, "job-render", options))}


def measure_semantics(file_systems: list[FileSystem], _: argparse.Namespace) -> dict[str, Row]:
    with ThreadPoolExecutor() as pool:
        columns = list(pool.map(check_semantics, file_systems))
    return {name: {file_system.name: column[name] for file_system, column in zip(file_systems, columns)} for name in columns[0]}


MEASUREMENTS = {"jobs": measure_jobs, "shared-render": measure_shared_render, "build": measure_build, "semantics": measure_semantics}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurements", nargs="+", choices=MEASUREMENTS)
    parser.add_argument("--file-systems", nargs="+", choices=NAMES, default=NAMES)
    parser.add_argument("--nelfs", type=Path, default=Path(__file__).parents[2] / "bin/nelfs")
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="where the temporary disk images are created")
    parser.add_argument("--client-cpus", default="0-7")
    parser.add_argument("--server-cpus", default="8-11")
    parser.add_argument("--job-size", default="30")
    parser.add_argument("--archive", type=Path, help="a tar file with the sources for the build")
    parser.add_argument("--build", help="a shell command that builds them; it is timed twice")
    parser.add_argument("--check", help="a shell command whose output must be equal after all builds")
    options = parser.parse_args()
    if "build" in options.measurements and not (options.archive and options.build and options.check):
        parser.error("build needs --archive, --build and --check")
    options.nelfs = options.nelfs.resolve()
    return options


def main() -> None:
    options = parse_options()
    machine = Machine(options.nelfs, options.server_cpus, options.client_cpus)
    # The directory is removed only after every file system has been unmounted.
    directory = Path(tempfile.mkdtemp(prefix="nelfs-peers-", dir=options.directory.resolve()))
    with contextlib.ExitStack() as cleanup:
        with ThreadPoolExecutor() as pool:
            file_systems = list(pool.map(lambda name: start_file_system(name, directory / name, machine, cleanup), options.file_systems))
        rows = {name: row for measurement in options.measurements for name, row in MEASUREMENTS[measurement](file_systems, options).items()}
    run_command("rm", "-r", "--one-file-system", directory)
    print("case", *options.file_systems, sep="\t")
    for name, row in rows.items():
        print(name, *(row[file_system] for file_system in options.file_systems), sep="\t")


if __name__ == "__main__":
    main()
