# journal-40: The backup freeze fails writes after 25 s

State: open

## Found by

The reader of the journal and the documents; the operator tester reproduced it.

## Symptom

A freeze of over 25 s fails writes, and then reads on that mount. An archive without the log can hold a part of a large write that was running. An archive of a replica that is not in sync is silently old.

## Cause

A frozen file system is a hung disk to the server, and P5 requires that calls on a hung disk fail within 30 s. No nelfs command runs in the first release's backup procedure, so none can refuse a replica.

## Attempts

**The freeze.** No fix keeps both promises. Linux has no call that asks whether a file system is frozen (`FIFREEZE` freezes it if it is not), and a freeze that is never undone is the hung disk that P5 and its tests mean. A snapshot by LVM or a storage array takes about a second, which only delays calls.

**The part of a write** belongs to a call that had not returned, and restoring the snapshot itself undoes it. A freeze waits only for running system calls (`sb_start_write`), so the write would have to be one system call of up to 2 GiB on each replica. That needs a stage of the whole write, and stalls the log's flushes behind its dirty pages, which is what [13-3](13-3.md) ended. It was not built.

**The old replica.** The disk of a server that was killed is the same whether or not the other replica has gone on, so no code can mark it. Hiding the tree during a catch-up would make `tar` fail in that one case, but only after it has truncated the previous archive, and would break `force-primary` and the tools that read that tree. It was not built.

So the manual starts with `volume switch NAME SERVER`, which refuses a replica that is down or catching up. It used to succeed for a primary that was cut off and already replaced, until that server's request to etcd timed out. It now waits for the primary's lease.

## Test

`known_long_freeze_fails_writes.py` and `stale_replica_archive_lacks_calls.py` show the bug. `TestPrimaryWithoutALeaseIsNotConfirmed` in internal/mirror/failover covers the lease.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Backups, restores and failover | lost data | A backup archives a replica that is down or catching up | It silently lacks the latest calls | [Switch the volume to that server first](../../docs/guide/deployment.md#back-up-a-mirrored-volume) |
| Backups, restores and failover | lost data | An archive is made of a frozen tree without its log | It can hold part of a large write | Restore the snapshot itself |
