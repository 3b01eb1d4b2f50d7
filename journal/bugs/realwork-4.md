# realwork-4: stat ignores stores to a live mapping

State: open

Fixed while the owner of the pages answers. Open if it is silent for 3 s, has a write lease on the file, or runs the first release.

## Found by

The real-work tester.

## Symptom

Within the kernel's writeback delay, `tar --sparse` and `shutil.copyfile` copied zeros, and `rsync` and `make` skipped the changed file.

## Cause

Neither `stat` nor a page read made the owner write back.

## Attempts

`sendfile` is fixed with realwork-11. A file without blocks that may have stores now shows one block, so `tar` asks with `SEEK_DATA`, which writes them back. It then exits with 1, since the mtime changes meanwhile.

The reply to a lookup now marks a file that has an owner. A `stat` then asks again, and the server first has the owner write back. The owner opens the file under a hidden name and calls `sync_file_range`, since the notification would also drop its pages, and with them the data of [mount-1](mount-1.md)'s reads. The kernel still drops them for the new mtime if the file's mode or link count has changed since its first lookup.

Cost: each `stat` of such a file takes two more round trips and a thread, and flushes its stores. The open shows in inotify; see [caches-2](caches-2.md).

Failing the `stat` for a silent owner lost: `ls -l` would fail for every idle mapping of a sleeping workstation. Showing the current time would change at each call, and `tar` would exit with 1.

## Test

`TestMappings/FileWithStoresHasBlocks` failed without its change, and `TestMappings/StatShowsTimeOfStore` covers the mtime. `backup_of_mapped_file_has_zeros.py` failed before, and passes. `stat_misses_stores_of_silent_client.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | wrong answer | `stat` of a file whose mapped stores are on a client that is silent for 3 s, or has a write lease whose descriptor the mount does not find | The old mtime, so `make` and `rsync` skip it | `msync`, or an unlock |
