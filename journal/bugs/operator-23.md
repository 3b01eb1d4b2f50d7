# operator-23: The archive of a standby lacks calls

State: fixed

## Found by

The operator tester.

## Symptom

The documented backup, run on a server that had become the standby, archived a tree that lacked hundreds of acknowledged renames.

## Cause

A standby acknowledged a record once it was in its log, and applied it when its outcome arrived. The archive leaves the log out.

## Fix

A freeze comes without notice, so the standby's tree must be complete at all times. The reply to a change now waits until its outcome is flushed and the standby reports that it has applied it. It holds no lock meanwhile. A standby that applies nothing for 3 s while a reply waits is dropped, as one that owes a flush is.

The cost is a second flush for most changes, and no deferred writes while a standby is attached. With `nelfs bench` on a loaded machine, small appends fell from 3,402 to 301 a second, sequential writes from 151 to 63 MiB/s, create and rename from 75 to 52 a second, and unlink from 245 to 151. A change that takes the standby over 3 s, such as freeing a huge file, now causes a catch-up.

Options that lost:

- Keeping deferred writes would have left the last appends of open logs out of the archive.
- Keeping a standby's tree under another name makes `tar` fail, but only after it has truncated the previous archive, and breaks every tool that reads that tree.
- Acknowledging a batch only once it is applied needs no new message, but makes each intent wait under its locks for other calls' changes.

A replica that is not in sync still has an old tree; see [journal-40](journal-40.md).

## Test

`TestStandbyTreeHasEveryAcknowledgedCall` and `TestStandbyWithAHungApplierIsDropped` in internal/mirror/replica, and `standby_archive_lacks_calls.py`.

Reviewed by a developer who did not write it: the three changed tests keep their assertions and limits; only the second partition test still has deferred writes to lose.
