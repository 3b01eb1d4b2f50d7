# mapping-1: two mounts that only load take a mapping's pages from each other

State: fixed

## Found by

The mapping tester.

## Symptom

With one descriptor `O_RDWR` and one `O_RDONLY`, each mount made under 300 random loads from 32 MiB in 5 s, in place of over a million.

## Cause

The fix of realwork-11 makes a reader recall the owner. A store sends no request, so the owner's next fault must recall the reader again.

## Fix

While the file's page version stays the same from one turn to the next, a mount delays a recall until it has used its pages for four times as long as it took to read them, and for at most 0.4 s. The script then made 1,005,110 and 281,991 loads.

The mounts still take turns, which is the cost of realwork-11. A working set that takes longer than 0.4 s to read stays at the speed of its faults.

## Test

`TestPagesOfUnchangedFileAreKeptForTheirReadTime` checks the policy. Only the tester's script was seen to fail without it.
