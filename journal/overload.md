# Timeouts under overload

## The problem

A call failed after 25 s however alive its server was, so a pause storm gave ETIMEDOUT whenever CPU time was short.

## The design

The server reports progress to its clients, and a timeout counts only the time without progress. Pings extend the
deadlines of sent mutations, never beyond the time at which the client would give up, so an effect still cannot follow
an error. A client's own scheduling delay does not count as an outage.

All runs below are single ones of `TestPauseStorm -full -server-cpus 2`, on a machine with a load average of 20 to 200.
With that design alone, the storm passed with connections kept, and gave ETIMEDOUT after a reset and, in one run of two,
after a restart.

## Clients that are not connected yet

The server's log confirmed the cause: handshakes waited over 10.5 s and were refused, and their clients heard nothing.
Go's scheduler gave the one admitted handshake the share of one goroutine among thousands.

- **A minimum share:** one admission for each 4 ms of the process's CPU time. A rate by wall time would flood a starved server.
- **Queue notices** before the first TLS record. TLS warning alerts would need no negotiation, but the server must know
  which clients can wait: the others still need their refusal. Authenticating notices was not built; they are bounded instead.
- Clients that the server refuses could keep each other queued for ever, so notices count once between two connections.
  The first version required a progress report in between, which an idle client may never get; a starved restart failed on that.

The two were built together, and not measured apart. Resets and restarts then passed. `TestConnectionStorm` with a sixth
of one CPU, which had timed out, served all clients within 23.5 and 20.5 s.

## Reports from a starved server

With 4 competitors on the server's CPUs, reports arrived 3 to 10 s apart, which clients took for outages. After the pause
they dropped their connections, and added 4,000 handshakes to the load.

A client cannot tell a starved server from a partition. TCP's acknowledgements can, but not through a proxy. So the server
says how long it has been overloaded, and only that excuses a silence. With 3 competitors the slowest call took 105 s, and
none failed. With 4, the background traffic alone exceeds the server's capacity; that run was stopped after 5 minutes
without a failed call.

## Too much credit

The simulation's bound of 30 s failed in 1 to 2% of the runs with the real scheduler. There were five causes:

| Cause | Fix |
|---|---|
| A step that spanned a pause of the server was credited | No credit for a step that spans a silence |
| So was one from before the connection began | The same |
| A disk hang of up to 10 s counted as a slow step | Only from the third in close succession |
| A restart of the timeouts was 25 s of extra credit, which a later outage could spend | The restart is a time of its own |
| A wait for another client was credited | It counts, and its timeout starts no outage |

**Wrong guess:** that the disk hang was the main cause. After its fix, 6 runs of 400 still failed; after that of the
restart, none of 500. The last cause showed only once ping replies no longer counted as service, in 2 seeds of 500.

Three stalls in close succession still restart the timeouts, which the simulation would count as a violation. No run has
produced that. Without the rule, a disk whose every flush takes 3 s would fail the calls in a long queue.

## The mount's resources

Handlers cannot be bounded: `/dev/fuse` and io_uring deliver in order, and a blocked handler may wait for a later request.
So what a handler owns is bounded instead. 1,500 blocked opens of resized files took up to 1,482 threads, each in a call
on the mount itself, and take 143 now. 10,000 blocked threads take about 470 MiB with either transport.

## A slow replay

A review found two timeouts that ignored progress. A client's replay of retained changes shared the 12 s timeout of its
connection attempt, and its waiting calls got no credit. The server forfeited a replay 23 s after its start even while the
writer was sending it, which lost acknowledged writes with `EIO`. Neither was seen in a run: the longest replay in 260 kills
took 225 ms. But a writer that returns late from a partition needs no slow disk to meet the second.

Each reply to a replayed change now counts as progress, and the server forfeits only after 3 s without a replayed change.
Ten seconds, as for a slow disk's steps, would be needless: the forfeit takes the mount's lock, and so waits for a running change.
The cost is that another client's call for such a file can time out, alone, after 25 s.
