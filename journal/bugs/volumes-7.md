# volumes-7: A refused disk is served at the 4,096th start

State: fixed

## Found by

The volume tester.

## Symptom

A server refused a rolled-back disk by its stored witness, and tried again every 8 s. Attempt 4,096, which comes after 9 hours, served the old data. This was a regression from the fix of journal-4.

## Cause

Each attempt recovered the volume, which adds an epoch. The history keeps 4,096, so the witness's epoch left it, and every witness was ignored.

## Fix

That refusal now writes the `rolled-back` marker, as a client's witness does. The marker is checked before recovery, so no further epoch is added.

## Test

`TestRefusalOutlastsTheStoredWitness` in test/diskfault, and `rolled_back_disk_served_after_retries.py`.
