# 4,000 clients connect at once

docs/server-benchmarks.md has the current figures.

## The collapse

When 4,000 clients connected to a server with a third of a vCPU, calls timed out.
`TestConnectionStorm -server-cpus 1 -server-competitors N` reproduces that with N
busy processes on the server's CPU. A reconnection, with its first call, cost the
server 0.8 ms.

| Server's share of one CPU | CPU time needed | Before any change |
|---|---|---|
| All | 3.2 s | 3.4 s, 3.5 s |
| A third | 9.6 s | 10.0 s, 10.1 s |
| A sixth | 19 s | no result within 150 s |

The limit is the client's 12 s for a connection. Every handshake had a goroutine,
and the run queue is first come, first served, so all first halves ran before any
second half. Once the total exceeded 12 s, every client gave up before its second
half and dialed again, and the server went on computing for the closed sockets.

The test then made a failure look like a hang: it went on through its 4,000 clients,
256 at a time, with a 25 s timeout for each group. It now stops at the first error.

## Admission

`GetConfigForClient` runs after the ClientHello has arrived and before any
public-key operation, so the queue is there. Half of the CPUs compute first halves,
in order. Second halves and established connections never queue.

- **A token for the whole handshake** was rejected: a peer that stalls would keep
  it. The token is returned with the first write.
- **A closed socket** is detected with `POLLRDHUP` at the head of the queue.
- **Order alone is not enough.** In a queue longer than the timeout, the head is
  always about to be abandoned. A handshake that has waited 6 s is refused, and so
  each admitted one has 6 s left. Last in, first out would do the same, less fairly.
- **A longer client timeout** only moves the collapse to a slower server.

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
