# limits-4: Calls that wait for a replay exhaust the server's threads

State: fixed

## Found by

The limits tester.

## Symptom

After a restart with an absent writer, 2,500 stats a second of its file crashed the server at Go's limit of 10,000 threads, again after each restart.

## Cause

The wait gave up the token that bounds threads, inside a walk that had locked its thread for the user's credentials.

## Fix

A walk that meets such a file ends, waits as a plain goroutine, and starts again. Waits for a large write or read had the same flaw: 256 of them may keep their threads and so their position in the queue, and the others start again. With only that, up to 12,844 threads still appeared when the wait ended, so 64 calls now resume at a time. A higher thread limit only moved the failure to the machine's process IDs.

## Test

`TestWaitsForAReplayTakeNoThreads` and `TestWaitsForALargeWriteTakeFewThreads` in internal/storage/volume.
