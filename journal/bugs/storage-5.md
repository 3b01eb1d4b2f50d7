# storage-5: XFS cuts fsynced zeros off after a failed writeback

State: fixed

## Found by

The storage tester.

## Symptom

Appended zeros whose writeback failed were there after a restart, and gone after a later power loss.

## Cause

XFS advances the size on the disk only after a successful writeback. Recovery read zeros from the unwritten extent, compared the size in memory, and repaired nothing.

## Fix

Recovery asks XFS for the stored size (`XFS_IOC_BULKSTAT`), and writes the logged data again if that is short. Looking for holes would miss zeros inside the last block, and rewriting always would change ctimes after a mere kill.

## Test

`TestAppendedZerosSurviveAFailedWriteback` in test/diskfault.
