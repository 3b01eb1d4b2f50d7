# One hot server, and sixty small ones

docs/reference/performance.md has the current figures.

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

## Executing a call where it was received

Each call had a goroutine of its own, and starting one wakes a thread. Now the
goroutine that reads a request executes it, with up to seven more that came along.
A serial client's round trip fell from 100 to 43 µs.

The difficulty is a call that blocks, for a cold inode or a lock, while nobody reads
its connection: the answer that it waits for may be in that socket.

| Option | Result |
|---|---|
| A second goroutine always waits for the socket | Not built: it is woken for every request, which is the old cost |
| A timer for each call | Not built: a new earliest timer interrupts Go's poller |
| Our own epoll loops | Not built: 23 to 33% in a prototype, and a second path beside the simulated one |
| One watchdog that looks at running calls every millisecond | Chosen; one compare-and-swap for each task |

- **Wrong guess: a call slower than 150 µs has waited for the disk,** so the rest of
  its batch should run in parallel. In a storm, two thirds of all reads took that path,
  since a thread without a CPU looks the same. The rule is gone, and the watchdog waits
  20 ms while the process is saturated.
- **Polling took CPU time from a saturated process.** A poller yields to other threads,
  but keeps its P. With 64 serial callers, a mutation cost the server 564 µs and the
  generator 595; since polling stops while goroutines wait for a P, 303 to 334 and 126
  to 139, and the rate rose from 20,700 to 23,300–28,000/s. The server also polls only for
  a client whose recent requests closely followed its replies.
- **Not measured alone:** one AES block in place of an HMAC for each of a reply's eight
  nodes, pooled calls and read buffers, and `recv` and `send` without the scheduler.

What is left of a call of the render mix, with one in flight on each connection: 73% is
in the kernel. The send takes 30%, because on loopback it runs the receiver's TCP too.
Credentials take 11% with their deferred freeing, the receive 5%, the path's two system calls 6%, the
passwd and group files 3%, encryption 4%. Nothing in our own code exceeds 3%. Leaving the
gid unrestored would save up to 5%, and was rejected as before.

One connection's small reads use about one core, 36,000 to 40,000 calls/s. Several
pollers for one connection gained nothing.

## The generator

- It released the reference from each stat 20 ms later, a round trip that a mount does
  not make. It now returns them 64 at a time. Figures from before that are not comparable.
- One goroutine cannot start more than about 100,000 calls/s, so the open loop fell
  seconds behind and reported that as latency. It now has one for each 10,000.

## Bulk reads

With 32 clients, the generator allocated and zeroed every reply, and checked it a word
at a time. Without that the same server path moved 7,800, 8,900 and 9,000 MiB/s, where
3,800 had been reported. Encrypting the data in the buffer that `pread` filled, without
copying it to the output first, gave 9,900 and 10,000 in alternating runs, and took the
server from 1.76–1.88 to 1.53 ms for each MiB. One client fell from 875–953 to 830–875.

## Mutations

A mutation costs the server about 310 µs, spread thinly: 67% is in the kernel, over some
thirty system calls, of which the three credential switches take 13% and the reply 14%.
With 4,000 callers each writes 6 KB to the disk, almost all of it the tree's journal and
metadata, and the log's flush waits behind that. A 1 GiB journal gave 4.5 KB (one run).
journal/log.md has a failed attempt. Not done: a program that alternates reads and
overwrites on its own new file, as `as` and `ld` do, flushes the log for each.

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
client's 12 s, and then repeats them. journal/connection-storm.md has the fix.
