"""Counts a file system's device flushes for each change, and its stale answers on a second mount."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from file_systems import FileSystem

TRIAL_COUNT = 100
RECORD_COUNT = 1000


def write_and_sync(path: Path) -> None:
    with path.open("wb", buffering=0) as file:
        file.write(b"data")
        os.fsync(file.fileno())


# They run in this order, on the same names.
CHANGES: dict[str, Callable[[Path], object]] = {
    "mkdir": lambda path: path.with_suffix(".directory").mkdir(),
    "write+close": lambda path: path.write_bytes(b"data"),
    "rename": lambda path: path.rename(path.with_suffix(".renamed")),
    "unlink": lambda path: path.with_suffix(".renamed").unlink(),
    "write+fsync": write_and_sync,
}


def count_flushes_per_change(file_system: FileSystem) -> dict[str, str]:
    """Makes serial changes. Fewer than one flush for each shows that they return before they are durable."""
    directory = file_system.mount / "flushes"
    directory.mkdir()
    results = {}
    for name, make_change in CHANGES.items():
        initial_count = file_system.count_flushes()
        for index in range(TRIAL_COUNT):
            make_change(directory / str(index))
        results[f"flushes/{name}"] = f"{(file_system.count_flushes() - initial_count) / TRIAL_COUNT:.2f}"
    return results


def find_stale_answers(path: Path, second_path: Path) -> dict[str, bool]:
    """Makes each change through path just after second_path has seen the state before it."""
    is_stale = {}
    second_path.exists()
    path.write_bytes(b"old")
    is_stale["create"] = not second_path.exists()
    second_path.read_bytes()
    path.write_bytes(b"new")
    is_stale["overwrite"] = second_path.read_bytes() != b"new"
    with path.open("ab", buffering=0) as file:
        second_path.stat()
        file.write(b"er")
        is_stale["size-before-close"] = second_path.stat().st_size != 5
    is_stale["size-after-close"] = second_path.stat().st_size != 5
    path.chmod(0o600)
    is_stale["chmod"] = second_path.stat().st_mode & 0o777 != 0o600
    path.unlink()
    is_stale["unlink"] = second_path.exists()
    return is_stale


def count_stale_answers(file_system: FileSystem) -> dict[str, str]:
    trials = [find_stale_answers(file_system.mount / f"stale{index}", file_system.second_mount / f"stale{index}") for index in range(TRIAL_COUNT)]
    return {f"stale/{name}": str(sum(trial[name] for trial in trials)) for name in trials[0]}


def append_records(path: Path, records: list[bytes]) -> None:
    with path.open("ab", buffering=0) as file:
        for record in records:
            file.write(record + b"\n")


def count_lost_appends(file_system: FileSystem) -> dict[str, str]:
    """Appends half of the records through each mount at the same time, and reads them under a name that no mount has cached."""
    paths = [file_system.mount / "log", file_system.second_mount / "log"]
    paths[0].touch()
    records = [b"%099d" % index for index in range(RECORD_COUNT)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(append_records, paths, [records[0::2], records[1::2]]))
    paths[1].rename(paths[1].with_suffix(".closed"))
    return {"lost-appends": str(len(set(records) - set(paths[0].with_suffix(".closed").read_bytes().split())))}


def check_semantics(file_system: FileSystem) -> dict[str, str]:
    return count_flushes_per_change(file_system) | count_stale_answers(file_system) | count_lost_appends(file_system)
