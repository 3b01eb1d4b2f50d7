# journal-27: a racing rename escapes a denying group

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A group that the server drops, and that denies access, can be missed.

## Cause

The two checks are separate walks, and the first counts only EACCES.

## Attempts

None. It comes from reading, and was not reproduced.

## Test

None yet.
