# journal-40: The backup freeze fails writes after 25 s

State: open

## Found by

The reader of the journal and the documents; the operator tester reproduced it.

## Symptom

A freeze of over 25 s fails writes, and then reads on that mount. An archive without the log can hold a part of a large write that was running.

## Cause

A frozen file system is a hung disk to the server, and P5 requires that calls on a hung disk fail within 30 s.

## Attempts

No fix keeps both promises. Linux has no call that asks whether a file system is frozen (`FIFREEZE` freezes it if it is not), and a freeze that is never undone is the hung disk that P5 and its tests mean. A snapshot by LVM or a storage array takes about a second, which only delays calls.

The part of a write belongs to a call that had not returned. Restoring the snapshot itself undoes it.

## Test

`known_long_freeze_fails_writes.py`.
