# outages-10: calls on a mapped file that is open for writing wait for over 30 s

State: fixed

## Found by

The tester of outages, full volumes and projects, in a check of the fix of [outages-5](outages-5.md).

## Symptom

On a default mount, processes use one mapped file at different times of an outage, while it is also open with `O_RDWR`. Faults waited for 50 to 81 s, a `write` for 46 s, an `msync` for 54 s and a `copy_file_range` for 37 s. With 06d6d31 no call waits for over 25 s.

## Cause

Since each call has its own 25 s, an older one can wait for one newer call after another. A READ waited in the mount, without a limit, for writes, drops and other READs' claims. Its own claim (`claimPagesLocked`) also lacked `MarkOverdue`.

The system calls had the cause of [ci-31](ci-31.md): each lost its record when it got the inode lock. Dirty pages were a wrong lead.

## Fix

A READ's waits end once it has no time left (`waitForOtherCallsLocked`), and claims carry the mark. The rest is the fix of ci-31.

## Test

`faults_beside_other_calls_exceed_timeout.py` and `dirty_page_calls_exceed_timeout.py`. In 11 random mixes of 12 calls, none took over 27 s.
