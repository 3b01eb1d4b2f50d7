# mapping-5: a mount that is stopped cleanly makes other clients' faults fail

State: fixed

## Found by

The mapping tester.

## Symptom

After a SIGTERM during a write transaction, new SQLite connections on another mount died of `SIGBUS`, although nothing was lost.

## Cause

The goodbye overtook the batched release of the pages, so the server counted them as lost (realwork-10).

## Fix

A stopping mount sends its releases before the goodbye.

After a kill, the faults still fail until the file has no lock, even if the owner had not stored. The server cannot know that, and an idle connection's lock would keep SQLite from recovering.

## Test

`TestPagesThatWereWrittenBackBeforeGoodbyeAreNotLost` failed without the fix.
