# redo-1: On a full disk, one mount's queued calls take 300 ms each

State: fixed

## Found by

The recovery tester, as a regression from the fix of storage-3.

## Symptom

With a full disk and any unlinked file open, the last of 128 appends to one file, or of 128 `mkdir` calls in one directory, got ENOSPC after 40 s. The release took 1.3 s.

## Cause

Each call waited 300 ms from its arrival for a release. The client's kernel sends such calls one at a time, so the waits added up.

## Fix

Once waits have followed each other for 5 s, a call waits 20 ms, unless an orphan was just added or released. The two cases took 14 s and 9 s on a loaded machine.

Skipping the wait after a single one in vain would bring storage-3 back: a program typically closes its scratch file right after an ENOSPC.

Cost: these calls are still slower than in the release. During such a series, from any client, the call after a last close gets the space only if the mount releases the file within 20 ms. While other files are being unlinked or closed all the time, each call still waits 300 ms.

## Test

`TestSerialCallsBesideAnOpenOrphanWaitBriefly` in internal/storage/orphan.
