# journal-10: A clock that is set back makes a catch-up skip changes

State: fixed

## Found by

A review of the journal.

## Symptom

Not reproduced on separate processes, which needs a change to the machine's clock. A change that keeps size, mode, owner and mtime would be missing on an in-sync standby.

## Cause

A catch-up skips a file whose ctime is a minute older than the last time that both replicas were in sync. Nothing checked that the clocks had only advanced since.

## Fix

Each replica durably promises a floor for the ctimes of its later changes, within a random era. It checks the clock before and after each change and at each start, and ends the era first if the clock is too far back. A catch-up skips files only if both eras have lasted. Comparing the clocks at the catch-up would miss a clock that was corrected meanwhile. Cost: each replica of a pair syncs one small file every 5 s.

## Test

`TestClockThatIsSetBackVoidsThePairing` in `internal/storage/volume`.
