# handoffs-5: a mapping returns replaced data while an upgrade waits for a silent successor

State: open

## Found by

The tester of clients and in-place upgrades. The first release has it too.

## Symptom

The new process is stopped during the handoff, while a page fault is pending. Another client's write returns after 4 s, and for the next 6 s a mapping of that file returns the old byte.

## Cause

The handoff parks a page READ, whose page stays locked. The drop in `Client.Suspend` blocks on that page, and keeps the later ones. `DropCleanPages` skips only the READs in `pageCache.reading`, and a parked READ has not reached its handler.

## Attempts

A trial build made `dropUnlockedPages` skip the parked READs too. The script passed in 4 of 5 runs: in 3 the pass skipped one parked READ, and 1 needed no second pass. In the run that failed, the pass found no parked READ. That fits a fault that begins after `stopReceiving`: its READ stays in the kernel's queue with its page locked, and the mount does not know its range. Any program can fault during the wait, so the change only narrows the bug, and it was left out.

Not tried:

- Dropping all pages before `stopReceiving`, while READs are still received and can be skipped. That lengthens every handoff.
- Bisecting a blocked pass, which needs no ranges, but blocks several threads for each locked page.
- Giving up on the successor before the page lease ends. That would fail slow upgrades, which have 10 s today.

## Test

`silent_successor_leaves_stale_pages.py` is expected to fail. In one of two recent runs its set-up failed instead: `nelfs upgrade` had not returned 60 s after the SIGSTOP (046da4b9). That is not traced. The signal may have arrived after the old process had given the mount up.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Upgrades and crashes of a mount | wrong answer | `nelfs upgrade` waits over 4 s for the new process, and a fault on a mapped file waits for it | That file's later pages return old data until the mount resumes | |
