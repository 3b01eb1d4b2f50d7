# journal-20: deleted tokens are valid again after a restore of the authority

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A token that was deleted after the backup works again, and the names of later hosts are unprotected.

## Cause

Tokens and hosts are stored only on the authority's disk.

## Attempts

None yet: there was no time. [permissions-19](permissions-19.md) fixed the revocation of such hosts.

## Test

None yet.
