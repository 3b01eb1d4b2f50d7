# journal-23: a directory revocation takes 30 s without `nelfs identity`

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A directory outage of 15 to 30 s also gives EACCES.

## Cause

Each user's entry is leased for 30 s.

## Attempts

None is left within NSS. It has no change notification, so only a query on every call could apply a change to the next one. That is two processes and 5 to 250 ms for each call, and every outage of the directory would refuse everybody at once. A shorter lease only moves the bound, and shortens the outage that users survive. `nelfs identity` applies a change at once.

## Test

`TestLeaseRunsFromStartOfLookup` asserts the lease. `directory_revocation_is_late.py` shows the late revocation, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | With `identity = "directory"`, a user or membership is removed without `nelfs identity` | The revocation takes 30 s | `nelfs identity revoke` |
