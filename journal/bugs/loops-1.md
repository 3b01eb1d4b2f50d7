# loops-1: calls timed out in a full-size pause storm on starved CPUs

State: open

## Found by

`TestPauseStorm -full`, after the server got its event loops.

## Symptom

A call gave `ETIMEDOUT`, before the pause, in three of four runs with the server and all 4,000 clients on four busy CPUs (`-rate 1000`).
06d6d31 passed its one run there.

## Cause

There were three, and two configurations separated them: that one, with four busy processes, and `-server-cpus 1 -server-competitors 2 -rate 300`,
in which only the server starves.

1. **A loop had one share among thousands of goroutines.** Each connection that lacked a token was suspended, and got a goroutine and a timer. A dump showed 3,900
   such readers, 3,526 goroutines that had not started, and all four loops in `runtime.Gosched`, where one waited for 560 ms. Go takes from its global queue only
   at every 61st switch while goroutines keep waking each other.
2. **A round of turns took longer than a client waits.** 4,000 turns of 16 requests took 12 s on a third of a CPU, and a client gets its report of progress in its turn.
   Clients then reconnected, and the loop, which yielded after each batch, got 16 turns a second beside their handshakes.
3. **The clients' own process ran late.** The faster server moved the queue there: 256,000 goroutines shared 0.8 CPUs, up to 3,946 sockets had unread replies, and ticks
   came 24 s late. Timers, which Go runs first, failed calls that the server had answered. A mount that is stopped for 25 s can meet the same race.

## Fix

1. A call that waits for a token is an entry of a queue, and its connection stays with the loop (journal/fair-shares.md). A call that leaves the queue yields once.
2. The turns of all waiting connections share 4,096 requests. While connections wait, a loop keeps its P for as long as its latest yield took.
3. No call expires, and no connection counts as silent, while the client's process runs more than 3 s late, or in the 3 s after that.

## Attempts

- The first fix alone changed neither result. With the second, the starved server passed, and drained the storm in 126 s.
- The third took seven runs. One client's ticks can be on time while its reader starves, so the delay is the process's.
  A goroutine that ran late itself overwrote a later time with its own. And a mutation that was answered "late" failed on a path of its own.
  Extending calls by the whole delay was tried too, and removed: a pause that ends after 24 s would then break the bound of 30 s.
  A call that had outlasted the delay had no credit left, so it now starts again from the end of the excuse.
- With the server and the clients on two CPUs each, ticks were on time while readers waited for 37 s, since a timer's goroutine passes Go's global queue. A probe now measures that
  queue. That configuration failed before the probe, and passed its one run with it.
- **The first configuration has not passed, so the bug stays open.** One run had no `ETIMEDOUT`, but the one process of all clients left some without a ping for a whole lease, so a call gave
  `EIO` as documented. The last was stopped after 210 s, in which no call had expired. It probably needs a generator in several processes.
- What remains is in the generator. Go runs goroutines that wake each other before those in its global queue, so some sessions probably get no CPU for a whole lease. With a yield before each operation no lease
  expired, but a call timed out after the pause, with 14 GiB of memory in use. That was not kept.
- **Without the four busy processes, only the scenario that keeps its connections passed,** in one run each. After a reset and after a restart a read gave `ETIMEDOUT`, and 06d6d31 passed its one run of the reset.
  With 2,000 clients both passed, and their slowest calls took 26 s. The clients of 06d6d31 timed out against this server before the pause. That fits calls that age in the generator's
  run queue, but no trace has excluded the server.
- **With the throttle of loops-2, the reset still failed on four shared CPUs, in four runs of four that reached their end, and a trace then excluded the server.** Each expired call belonged to a session that had read no frame for the 11 s before the
  pause. At the pause, 2,400 to 2,700 of the clients' sockets had unread replies. The generator had 10,000 to 30,000 runnable goroutines, and a probe of its global queue took under a second, while the goroutine that
  starts the callers did not run for 20 s. When a P's queue overflows, Go moves its older half to the end of the global one, so a goroutine can presumably lose any number of rounds, and one probe does not show that.
- 06d6d31 failed a second run on four CPUs, which had other load, before the pause. At the same time this version passed the reset with `-server-cpus 1`, on four such CPUs; its slowest call took 46 s.
- On eight CPUs with other load, the scenario with a restart failed in the same way, after the generator had taken 62 s to start its callers. With `-server-cpus 2` on those CPUs it passed.
- **Wrong guess: a convoy on the sessions' mutexes.** One dump had 52,000 goroutines waiting for them. Waking eight at each unlock instead of one changed nothing, and was not kept.
- The server once had two Ps for each CPU, with which `rpc.IsSaturated` noticed a queue later. That was not the cause.

## Test

`TestCallsThatWaitForATokenHaveNoGoroutineAndBlockNoReader` and `TestTurnsAreShortWhileManyConnectionsWait` in `internal/server`, and the three tests of `OwnDelay` in
`internal/mount/client`. The bound on yields has only the storm.
`test/reproductions/starved_generator_fails_calls.py` shows what remains, at half the size on half the CPUs. It is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | One process has thousands of sessions with 256,000 calls in flight, and shares four CPUs, or eight busy ones, with the server, as the load generator can | A session can miss its lease, and its calls then give `EIO`. After a pause of 10 s and a reconnection, a call can give `ETIMEDOUT` | Give the clients CPUs of their own |
