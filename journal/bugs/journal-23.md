# journal-23: a directory revocation takes 30 s without `nelfs identity`

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A directory outage of 15 to 30 s also gives EACCES.

## Cause

Each user's entry is leased for 30 s.

## Attempts

None yet: there was no time.

## Test

`TestLeaseRunsFromStartOfLookup` asserts the lease.
