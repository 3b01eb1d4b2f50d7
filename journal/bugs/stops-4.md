# stops-4: a queued write waits 37 s for a page owner in a one-way partition, if a third client calls meanwhile

State: open

## Found by

The stop tester. It is the remainder of [mounts-3](mounts-3.md). The first release fails the write after 24.5 s.

## Symptom

Two processes of one client write to a file whose page owner can send, but receives nothing. Another client writes 15 s later. The second write of the first client gives `ETIMEDOUT` after 37 s.

## Cause

`Pending.getExpiry` lets the call from 15 s keep its timeout, and that call holds the file's pages lock. The queued call arrives at 24 s, and blocks in `takePages` before it reaches the check that would fail it.

## Attempts

None in code. Failing every waiting call with the first one would also fail calls that can still outlast an outage of 20 s. A fix must check the owner's recall before it waits for the pages lock.

## Test

`late_writer_prolongs_wait_for_owner.py`, an expected failure.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | A client with dirty mapped pages can send, but receives nothing, and two others call on that file | A call that queues behind a write gives `ETIMEDOUT` only after up to 38 s | |
