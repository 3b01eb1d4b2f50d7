# One hot server, and sixty small ones

docs/benchmarks.md has the current figures.

## One server

The generator costs about as much CPU time for each call as the server, so on one
32-vCPU machine each limits the other.

Without mutations, and with 16 calls in flight on each of 4,000 connections, the
server reached 244,000 and 247,000 calls/s on 13 cores: 52 µs for each call. That
needs batches, which form only in a queue, so it says nothing about a p99 of 1 ms.
Of the 52 µs, `setresuid` and `setresgid` took 20%, the socket write 10%, `statx`
of the passwd and group files 8%, `name_to_handle_at` 7%, allocation 7% and
encoding 5%. A batch could share the first and third among calls of one user.

An unbatched call takes 120 to 150 µs, so 250,000 calls/s would need over 30 cores.
The difference is the goroutine, the wake-ups, and a read and a write system call
for each call.

The first round after a start ran at 104,000 calls/s, presumably because new
memory is slow to fault in on this virtual machine. The tests now warm up for 3 s.

## Sixty servers

60 virtual machines with one vCPU ran a server each, and 17 with eight ran
`nelfs load`. The network was a user-space tunnel with a round trip of about 2 ms.
On a saturated server `nelfs` got 31% of the vCPU, about 110 µs for each call; the host
withheld 26%, and the tunnel and the kernel took the rest.

With 68 connections to each server and 16 calls in flight on each, in 5 s intervals:

| Servers under load | Calls/s | Per server |
|---|---|---|
| 3 | 9,050, 8,220, 8,430 | 2,860 |
| 60 | 179,000, 172,000, 178,000 | 2,940 |

At 122,000 calls/s open-loop, one server was killed for 5 s and another paused
for 10 s. No call failed. Their slowest calls took 10.9 s and 19.3 s. The median
p99 of the other volumes was 604 to 621 ms before, 654 to 688 ms during and 587
to 680 ms after. That rate was 70% of the mean capacity and above that of the
slowest servers, whose calls queued for up to 18 s; a lower one would have shown more.

**4,012 clients on each server failed.** When all connected at once, some first
calls exceeded 25 s, on all 3 servers in one attempt and on 1 of 60 in another. A
server with a third of a core probably cannot finish 4,000 handshakes within the
client's 12 s, and then repeats them. Admitting handshakes in order, or resuming
TLS sessions, would be the next thing to try.
