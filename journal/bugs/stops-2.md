# stops-2: during a stop, a large write to a healthy volume blocks without a timeout

State: fixed

## Found by

The stop tester. The fix of [writes-3](writes-3.md) caused it, so it was never released.

## Symptom

A server got `SIGTERM` while one disk hung in a large write. A write of 2 MiB to a volume on another disk neither ended nor failed until the restart, 152 s later, and ignored `SIGKILL`.

## Cause

Each volume called `EndLargeWrites` at once, and then served until every undo had ended. It answered each large write as late, and its progress restarted the client's timeout.

## Fix

A volume that has waited 1 s for another volume's undo admits large writes again, until its own `Detach`.

Cost: such a write is undone after the other volumes have closed, which is the remainder of writes-3. Waiting for that undo too lost, since the stop need not end under load.

## Test

`TestOtherVolumesAdmitLargeWritesDuringAnUndo` in internal/mirror/failover, and `stop_blocks_large_write_on_other_volume.py`.
