# mirror-6: The throttle of a catch-up makes calls time out

State: fixed

## Found by

The mirror tester.

## Symptom

3,782 of 4,000 writers got ETIMEDOUT from a healthy primary.

## Cause

Calls queued for the limit of 100 a second without regard to their deadlines.

## Fix

A call waits for at most 0.7 s (a large write for 10 s; all did, until [the journal of changes](../change-journal.md)), and only while its deadline is more than 15 s away. The end of the catch-up wakes it. A server that makes progress also extends the deadlines of the calls that queue in a mount: with 500 writers on each mount, the slowest took 35 s, and none failed. Cost: enough writers can exceed the limit, and so prolong the catch-up of a slow standby.

## Test

`TestMutationLimitKeepsCallsFarFromTheirDeadlines` in `internal/storage/volume`.
