# callers-2: an io_uring write moves the position of another open file

State: open

## Found by

The tester of the mount's callers.

## Symptom

A program closed the descriptor of a pending write at offset −1, and opened the file again. The new descriptor got the position, and blocked for 10 s.

## Cause

With one candidate descriptor, the mount compared only the inode.

## Attempts

It now always asks the kernel which open file the descriptor is, at the cost of one upcall. The wrong position and the wait are gone. The write gives `EOPNOTSUPP`, since the mount has no descriptor through which to correct the position.

## Test

`checkRingWriteLeavesReusedDescriptor` in `test/conformance`. `io_uring_moves_other_descriptor.py` is expected to fail with that error.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| io_uring | error or delay | On some kernels, a program closes the descriptor of a pending io_uring write at offset −1 | `EOPNOTSUPP` | Explicit offsets |
