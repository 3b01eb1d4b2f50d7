# 14-6: a dead page owner fails a healthy mount's whole volume

State: fixed

## Found by

The first review of the release.

## Symptom

A dead client had an idle SQLite connection, and every call of another mount failed for 15 s.

## Cause

The timeout of one waiting call was taken for an outage.

## Fix

A call that waits for another client gives up its slot and fails alone; see [coherence.md](../coherence.md).

## Test

`TestDeadPageOwnerFailsOnlyCallsOnItsFile`, and `dead_page_owner.py`.
