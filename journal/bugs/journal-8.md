# journal-8: syncfs returns before deferred writes are durable

State: open

## Found by

The reader of the journal and the documents.

## Symptom

`sync -f` returns while the last 10 ms of appends are not yet flushed. They are lost only if the server and their client both fail within that time.

## Cause

The kernel sends no request: `fuse_sync_fs` returns at once unless `fc->sync_fs` is set, which only virtiofs and `fuseblk` mounts do.

## Attempts

No mount can learn of the call on Linux 7.3. A patch that lets a privileged server ask for it (`FUSE_HAS_SYNCFS`) has been applied upstream, but the test machine's kernel lacks it, so its use could not be tested and was not built. `fuseblk` needs a block device for each mounted volume and a synchronous DESTROY at unmount, and changes the file system's type; it was not tried. The only other fix is to defer no write, which makes each append wait for a flush. `fsync` and `close` are not affected, and the mount option `sync` ends the deferral.

## Test

`TestSyncfsFlushesNothing` in `test/flushcount` asserts the difference. `crash_after_syncfs_loses_append.py` shows the lost append, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Upgrades and crashes of a mount | lost data | The server and the client both crash within 10 ms of `syncfs` | The last appends are lost | `fsync`, `close`, or the option `sync` |
