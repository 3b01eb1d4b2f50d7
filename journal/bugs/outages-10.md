# outages-10: calls on a mapped file that is open for writing wait for over 30 s

State: open

## Found by

The tester of outages, full volumes and projects, in a check of the fix of [outages-5](outages-5.md).

## Symptom

On a default mount, processes use one mapped file at different times of an outage, while it is also open with `O_RDWR`. Faults waited for 50 to 81 s. With 06d6d31 no call waits for over 25 s.

## Cause

Since each call has its own 25 s, an older one can wait for one newer call after another. A READ waited in the mount, without a limit, for writes, drops and other READs' claims. Its own claim (`claimPagesLocked`) also lacked `MarkOverdue`.

## Attempts

Faults are fixed: those waits end once the READ has no time left (`waitForOtherCallsLocked`), and claims carry the mark. No fault was late in four random mixes of 12 calls.

What stays open: in two of those mixes, a `write` took 46 s, an `msync` 54 s and a `copy_file_range` 37 s, on a file with dirty pages. They probably wait in the same way for the writebacks and drops of later calls. That is not confirmed.

## Test

`faults_beside_other_calls_exceed_timeout.py` covers the fixed part. `dirty_page_calls_exceed_timeout.py` shows an `msync` of 33 s, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | Several processes use a file with dirty mapped pages at different times of an outage | A `write`, `msync` or `copy_file_range` can wait for about a minute, instead of 30 s | |
