# realwork-4: stat ignores stores to a live mapping

State: open

Fixed for `sendfile` and `st_blocks`. Open for the mtime, which advances only at the writeback.

## Found by

The real-work tester.

## Symptom

Within the kernel's writeback delay, `tar --sparse` and `shutil.copyfile` copied zeros, and `rsync` and `make` skipped the changed file.

## Cause

Neither `stat` nor a page read made the owner write back.

## Attempts

`sendfile` is fixed with realwork-11. A file without blocks that may have stores now shows one block, so `tar` asks with `SEEK_DATA`, which writes them back. It then exits with 1, since the mtime changes meanwhile.

The mtime is not fixed. Showing the current time while a file has an owner would be wrong for every idle mapping. A recall at each `stat` would be right, and was designed but not built: the mount's own size refreshes use the same call and must not wait, each `ls -l` would drop all pages of a mapped file, and it would fail while the owner is unreachable.

## Test

`TestMappings/FileWithStoresHasBlocks` failed without the change. The script still shows the bug.
