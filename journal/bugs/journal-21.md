# journal-21: an isolated server admits a revoked host

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A server that is cut off from all others keeps its old revocation list without a time limit. Certificate expiry ends no open connection.

## Cause

The cluster map has no lease.

## Attempts

None yet: there was no time.

## Test

None yet.
