# journal-8: syncfs returns before deferred writes are durable

State: open

## Found by

The reader of the journal and the documents.

## Symptom

`sync -f` returns while the last 10 ms of appends are not yet flushed. They are lost only if the server and their client both fail within that time.

## Cause

The kernel sends no request: `fuse_sync_fs` returns at once unless `fc->sync_fs` is set, which only virtiofs and `fuseblk` mounts do.

## Attempts

`fuseblk` needs a block device for each mounted volume, and a synchronous DESTROY at unmount; it was not tried. The only other fix is to defer no write, which makes each append wait for a flush. `fsync` and `close` are not affected, and the mount option `sync` ends the deferral.

## Test

None: showing it takes two kills within 10 ms.
