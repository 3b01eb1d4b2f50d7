# handoffs-5: a mapping returns replaced data while an upgrade waits for a silent successor

State: open

## Found by

The tester of clients and in-place upgrades. The first release has it too.

## Symptom

The new process is stopped during the handoff, while a page fault is pending. Another client's write returns after 4 s, and for the next 6 s a mapping of that file returns the old byte.

## Cause

The handoff parks a page READ, whose page stays locked. The drop in `Client.Suspend` blocks on that page, and keeps the later ones. `DropCleanPages` skips only the READs in `pageCache.reading`, and a parked READ has not reached its handler.

## Attempts

None. `dropUnlockedPages` could also skip the ranges of parked READs, which `fusedev` would have to list.

## Test

`silent_successor_leaves_stale_pages.py` is expected to fail.
