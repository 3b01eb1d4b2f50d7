# pages-2: syncfs does not wait for stores to shared mappings

State: open

## Found by

The mapping tester.

## Symptom

`syncfs` returns 0 while the server is paused and lacks the stores. They are lost if the workstation then dies.

## Cause

FUSE has `SB_I_NO_DATA_INTEGRITY`, for which `sync_inodes_sb` only wakes the flusher. `fuse_sync_fs` sends the mount no request either; see [journal-8](journal-8.md).

## Attempts

No mount can delay the call on Linux 7.3. Its INIT offers protocol 7.46, and `FUSE_HAS_SYNCFS` is in 7.47.

## Test

`syncfs_leaves_mapped_stores.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | lost data | A workstation dies after `syncfs` or `sync`, with mapped stores | They can be lost, since neither call waits for them | `msync` or `fsync` |
