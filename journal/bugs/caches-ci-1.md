# caches-ci-1: tests of fills failed while another program removed mountpoints

State: fixed

## Found by

Five tests of `internal/server` and `internal/server/cache`, which failed within the same 5 s beside other test runs. `TestFeedHasEveryChange` failed likewise in a `make test` on two CPUs.

## Symptom

A fill was refused, or showed the result of a second read. No answer was wrong.

## Cause

A fill that overlaps any change of the mount table is repeated, and refused after three attempts ([caches-6](caches-6.md)). A test has a private mount namespace, but that is a copy of the machine's. When another program removes a
directory that is a mountpoint in the copy, the kernel detaches that mount there too, which changes the test's table.

## Fix

Only the four tests that change mounts watch the real table.

## Test

With 1,500 inherited mountpoints removed at 1 ms intervals, `TestFillPrecedesChangeThatOverlapsIt` failed within ten runs before the fix, and in none after it. `TestFeedHasEveryChange` failed 3 of 3 such runs before, and none of 3 after. That experiment is not in the suite.
