# realwork-3: on a full volume, mold exits with 0 and leaves zeros

State: open

Fixed for a volume that is short of space when the pages are read. Open for a quota, and for space that another file takes between the fault and the writeback: only `msync`, `fsync`, `close` and the mount's log report those.

## Found by

The real-work tester.

## Symptom

A link through a shared mapping succeeded with 4 MiB free, and 5,122 of 6,146 pages of its output were wrong.

## Cause

A store reserves no space, and the writeback failed after the linker had closed its descriptor.

## Attempts

The mount counts the pages of zeros that it reads through a writable handle. If the file's holes exceed the available space, it writes the pages back before that count does, and fails the fault once less than 128 KiB are left. mold now reports the full disk.

Cost: two calls for each 64 MiB of zeros. On a full volume, a load from a hole gives `SIGBUS` too if the process has a writable shared mapping of the file, also for root (mapping-3).

Allocating the blocks at the READ would be exact, but a READ does not tell a load from a store, so reading a sparse file would fill it. A reservation without blocks does not exist on ext4 or XFS.

Repeating a refused writeback until there is space would block every call on that file, a truncation too, for an unbounded time. Writing it into the reserved blocks would take those that redo needs. Neither was built. Nor was a `SIGBUS` for a program that is in `munmap` at the refusal: a writeback names no thread, and a program that exits without that call already has its status. Quotas were not attempted: the test kernel has no quota format.

## Test

`TestStoreToHoleFaultsOnAFullDisk` failed without the fix.

`other_file_takes_space_of_stores.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | lost data | A quota, or another file, takes the space between a store to a hole and its writeback | The store is lost; only `msync`, `fsync` and `close` report it | `fallocate` first |
