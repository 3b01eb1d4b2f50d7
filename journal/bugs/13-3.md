# 13-3: writes above 1 MiB give a false EIO or ENOSPC, or interleave

State: open

## Found by

A review of the first release.

## Symptom

Eight mounts that each wrote 500 MiB in one call all got EIO. Such writes got ENOSPC in preallocated space. Without `CAP_SYS_PTRACE`, appends interleaved.

## Cause

A call timed out after 25 s however alive its server was. Every large write was staged as a second copy. The mount ran although it could not read its callers.

## Attempts

The three scripts no longer show it: a server that makes progress fails no call, a large write goes in place ([large-writes.md](../large-writes.md)), and the mount does not start without the capability.

Two cases remain. A write that replaces 64 MiB or more gives ENOSPC unless that much is free; the first release needed the write's whole size. No fix keeps the write atomic: server and client can die together in its middle, so either the old or the new bytes must be on the disk twice. If the mount dies during a split write, the write is whole or absent, but `fuse_direct_io` returns the count of the earlier parts.

## Test

`TestLargeWriteNeedsNoSecondCopy`, `TestLargeWritesOnAFullDisk`, `TestMountDiesAfterLargeWrite` and `TestMountNeedsPtraceCapability` in `test/fault`. The second asserts the remaining ENOSPC, and `killed_mount_gives_short_count.py` shows the short count.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Large reads and writes | lost data | The mount dies in a write above 1 MiB | A short count, although all or none was written | Check the file before resuming |
| Large reads and writes | error or delay | One write replaces 64 MiB or more on a nearly full volume | `ENOSPC` | Smaller writes |
