# journal-31: Inode flags, project IDs and quotas are not mirrored

State: open

## Found by

A review of the journal; the mirror tester reproduced it.

## Symptom

One `chattr +a` or `+i` file made every catch-up fail. Quotas end at a failover.

## Cause

The copy refused such files, since the flags stop even root from changing them. Nothing copies project IDs or quota limits.

## Attempts

The flags are fixed. A round clears them on each file that it changes, and sets the primary's at its end; `volume compare` checks them. Setting all at the end of the copy would have run while the primary waits for the standby.

Project IDs and quota limits are still not copied, for lack of time. A copy of project IDs must also handle the EXDEV that a link or rename into another project gives. Until then, set the same projects and limits on both servers.

## Test

`TestCatchUpCopiesAppendOnlyAndImmutableFiles` in `internal/mirror/replica`. No test covers quotas.
