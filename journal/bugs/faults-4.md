# faults-4: page faults are repeated indefinitely on a slow link

State: open

## Found by

The tester of the core.

## Symptom

If replies to page reads queued for over 2 s, faults neither ended nor failed, and their data filled the link.

## Cause

The page lease is renewed by replies to pings, which queued behind the data. A reply that had outlived the lease was discarded, and the whole MiB was requested again at the end of the same queue.

## Attempts

Congestion is fixed:

- While the main connection transfers data with a ping unanswered, the client pings on a secondary connection that carries nothing else (`bypass.go`). That keeps the lease, so a running program also keeps its other pages.
- A late reply keeps its data, and an empty read confirms the page version. After the second late reply, new calls wait for the queue to drain.
- Twelve late replies fail the read with `ETIMEDOUT`, unless either host is overloaded.

What stays open: with a round trip of over 2 s no lease is ever valid, so faults now fail after about 25 s. The first release served them, at the risk of stale pages. A longer lease for such clients would have to survive a failover, and would delay every writer after their death.

That left out a mount that gets no secondary connection, and a server has 1,024. So 4,000 mounts that launched one program with 10 MiB of libraries collapsed: 275 GB were sent for 44 GB, and a third had not finished after 11 minutes ([farm.md](../farm.md#libraries-collapse-the-launch)). A mount now bounds the data that it requests at a time ([read-window.md](../read-window.md)), which fixes that with 32 mounts. **With 4,000 it is still open:** the bytes are no longer multiplied, but round trips reach 25 s and more, and programs die of `SIGBUS` ([farm.md](../farm.md#after-the-event-loops-the-new-log-and-the-read-window)).

With [caches](../cache-routing.md) the same launch succeeds, with 50 MiB too: the data takes their links, and the primary's stays free for the leases. It is still open for a volume without caches.

Renewing the lease whenever bytes arrive lost: a proxy or a deposed primary can deliver old bytes for longer than the server waits.

Cost: a server that hears the bypass waits for the recall behind the queue, and fails another client's write after 20 s.

## Test

`page_faults_never_end_on_slow_link.py`, `TestCongestedLinkKeepsPageLease`, `TestLatePageReadIsConfirmedWithoutItsData` and `TestLatePageReadOfChangedFileIsFetchedAgain` cover the fixed part. `TestPageReadFailsIfEveryReplyIsLate` asserts the remaining failure. `page_fault_fails_on_long_round_trip.py` shows it with a round trip of 2.5 s, and is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | A round trip takes over 2 s | Page faults give `SIGBUS`, and `execve` and `sendfile` fail | `read` |
| Outages and slow links | error or delay | Thousands of workstations start a program whose libraries fill one server's link for minutes, and the volume has no caches | Page faults can give `SIGBUS`, and calls can time out | Allow caches, stagger the starts, or install the program locally |
