# 4,000 clients connect at once

docs/reference/performance.md has the current figures.

## A starved server

When 4,000 clients connected to a server with a third of a vCPU, calls timed out.
`TestConnectionStorm -server-cpus 1 -server-competitors N` reproduces that with N
busy processes on the server's CPU. A reconnection, with its first call, cost the
server 0.8 ms.

| Server's share of one CPU | Before | After |
|---|---|---|
| All | 3.4 s, 3.5 s | 3.0 s, 3.3 s |
| A third | 10.0 s, 10.1 s, 13.5 s, 16.8 s | 11.4 s, 12.4 s |
| A fifth | calls timed out; two runs were stopped unfinished at 110 s | 18.3 to 24.7 s in five storms, and no call failed |
| A sixth: 25 s of CPU time are needed | calls timed out | calls timed out |

The machine was busy; the row for a fifth ran both versions at the same time.

The limit is the client's 12 s for a connection. Beyond it clients dial again, and the
server went on computing handshakes for closed sockets: 1.25 ms for each client in place of 0.8.

**Wrong guess: that this never ends.** Our first run at a sixth gave no result within
150 s, and we took that for a livelock. In fact the old server connected every client
within 56 s. The *test* hung: after a first timeout it went on through its 4,000
clients, 256 at a time, with another 25 s for each group. It now stops at the first
error. That, and journal/pause-storm.md's slow start, can explain the storm that once ran
for 4 minutes; its output is lost, so neither is proven.

## Admission

`GetConfigForClient` runs after the ClientHello has arrived and before any
public-key operation, so the queue is there. Half of the CPUs compute first halves,
in order. Second halves and established connections never queue.

- **A token for the whole handshake** was rejected: a peer that stalls would keep
  it. The token is returned with the first write.
- **A closed socket** is detected with `POLLRDHUP` at the head of the queue.
- **Order alone is not enough.** In a queue longer than the timeout, the head is
  always about to be abandoned, so a handshake that has waited too long is refused.
- **Refusing after 6 s gained nothing:** 56.5 s against the old server's 55.5 s for
  4,000 new clients at a sixth. A refusal and its redial cost about half a handshake, and
  took more than half of the CPU time. The limit is now 10.5 s from the ClientHello's arrival.
- **A longer client timeout** would waste nothing, but delays recovery from a path that
  drops data silently. A server that reports its queue's progress came later; see overload.md.

New clients, with full handshakes, still take 43 to 52 s at a fifth (before: 53 s, 58 s),
twice their own cost. Leaving the excess in the kernel's accept queue is the next thing to try.

## Cheaper handshakes

CPU time of both ends on one CPU, in three alternating runs of 300:

| Handshake | ms |
|---|---|
| Full, X25519 + ML-KEM | 2.23, 1.99, 1.81 |
| Resumed | 1.25, 1.04, 1.07 |
| Resumed, P-256 + ML-KEM (chosen) | 1.16, 1.01, 0.95 |
| Resumed, P-256 alone (rejected: not post-quantum) | 0.68, 0.67, 0.51 |

**Wrong guess: that this would halve the server's cost in a storm.** With 4,000
connections it went from about 0.8 to about 0.7 ms, within the noise of that machine.
The key exchange is now 19% of it and the rest of TLS 30%; the other half is sockets,
the Hello, the reassertion and the first call, all with cold caches.

- crypto/tls discards a ticket after a failed handshake. A dying server fails one
  for many clients, which then made full handshakes with its successor.
- A resumed peer that `VerifyConnection` refuses gets `EPIPE` and not the alert, so
  a revoked certificate's ticket is declined earlier.
- A ticket key from the private key alone would let a stolen key file forge clients.
  The boot ID is mixed in; a reboot outlasts every call's timeout anyway.

## A restart

Handshakes now run during recovery, and each connection waits before its Hello.
With 8 million handles, the p99 of new calls from the end of recovery until all had
reasserted fell from 491 to 252 ms (one run each, together with reading the
revocation list outside its mutex).
