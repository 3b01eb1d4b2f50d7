# mapping-13: truncating a mapped file deadlocks for 2 s with `sendfile` on another mount

State: open

## Found by

The mapping tester.

## Symptom

One client truncated, extended and stored to a mapped file, and another called `sendfile`. Both blocked for 2 to 4 s again and again. No wrong data was seen.

## Cause

Inferred: the reader's READ keeps its page locked while it waits for the owner's writeback. The owner writes nothing back during its truncation, which waits for the reader's refresh, and lowering the size needs that page.

## Attempts

None, for lack of time.

## Test

Only the script.
