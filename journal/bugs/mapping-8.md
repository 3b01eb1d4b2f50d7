# mapping-8: appends from two mounts deadlock with a size refresh, and mapped stores are lost

State: fixed

## Found by

The mapping tester.

## Symptom

Two clients appended to one log, and one stored to acknowledged records through a mapping. Calls stalled for seconds. Beside `link` and `unlink` in the volume's root, stores were lost and the mapping gave SIGBUS. The first release did not have it.

## Cause

The refresh waited in two cycles that only timeouts ended, and the server went on without it:

- Its notification waited for a page that a READ had locked. The READ waited for this mount's append, and that for the refresh.
- It needed the mount's own lookup, or waited for a `stat` that did. That lookup waited for the root's lock, whose holder waited for the same append.

## Fix

- A notification counts as applied once its thread is seen to wait for the page, since it has set the size by then.
- A refresh makes no lookup for a change of permissions or of the link count.
- A refresh that has not ended after 100 ms raises the size by itself, and records that like a write of this mount.

The first two ended the reported case: no loss, and no call above 0.1 s. With three more processes that poll `stat`, the mapping still got SIGBUS. With the third change two runs had no loss and no SIGBUS, but calls took up to 2 s in one of them. Without kernel stacks, the first cycle still costs 100 ms and a lookup.

## Test

`TestRefreshDoesNotWaitForLockedLastPage` failed without the fix. The second cycle is covered only by the script.
