# Fair shares

## The problem

At 06d6d31 a volume had 256 tokens for reads and 512 for mutations, and connections queued for them in order. That is fair between connections, and a farm has thousands
of them for one user. Measured with real mounts:

- 1,000 calls that waited for the disk delayed another client's cached `stat` to 240 ms. Since the event loops that call needs no token, but a listing or a miss still did.
- One runaway host slowed an artist's save 4 to 13 times.
- Each waiting connection had a goroutine, which starved the loops (journal/bugs/loops-1.md).

## The queue

One structure, `fairqueue.Queue`, is round robin between users, and between the hosts of each. It orders a loop's ready connections and a volume's waiting calls.

- **Round robin alone is not enough:** 256 calls that wait for a lock never return a token. As in a switch's shared buffer, an owner may run only a multiple of what is free.
  With a factor of 1, one user would get half of the tokens, which shrinks the log's batches for a farm. With 4 it gets four fifths.
- **The latest owner moves to the back only at the next selection.** Otherwise a call that arrives during a flood's turn waits for a second one.
- **A waiting call is its encoded request,** about 400 bytes instead of 4 KiB. So a connection can queue all of its calls, and its pings and cached reads pass them.
- **A loop learns the user only by reading,** so it charges a connection to the user of its previous call. A batch ends at 16 requests instead of 32 connections,
  since that is what a light user waits for.
- Running out of tokens no longer pauses everybody's secondary connections: the queue counts those toward their host.

## The disk's queue

Tokens do not reach the disk's queue. With the fair queue alone, 64 threads of one user that missed on a disk with 12 parallel reads made another user's miss take 18.8 ms instead of 6.2.

| Option | Verdict |
|---|---|
| I/O priorities, or a cgroup for each user | They need `mq-deadline` or BFQ, and do not reach the queue of a RAID controller |
| A fixed depth | 32 is eight times too deep for one disk, and starves an NVMe array |
| Compare the latency with its minimum, as TCP Vegas does | A call takes 30 µs or several reads of 8 ms, so the minimum means nothing |
| Lower the volume's tokens | A cached listing would wait behind 100 users' misses |
| Search for the smallest limit for each user that keeps 90% of the rate | Chosen. It measures the promise itself, and another user's first call never waits for a token |

- The rate counts only calls above 200 µs. Fast ones would hide the flood's loss, and an NVMe disk below that needs no limit.
- There is no limit unless the process reads from a disk, so a server that lacks CPU time is left alone.
- A limit under which nothing waits has measured the demand, and is lifted. It would otherwise hold back the next burst for 5 s.
- The first version compared with the best single sample. One of 2,657 calls/s on a disk that gives 2,330 then kept the depth at 200. It now takes the median of three, and tries each halving twice.
- Doubling first and halving last once left the disk at 40%, presumably because the rate rose during the search. The search now ends with the increase, in steps of a half: a doubling from 12 to 25 made the other user's miss take 15 ms.
- A single disk with one read at a time still gives 2.8 times in the simulation, since the limit is at least 2.

## Results

32 EPYC vCPUs that the mounts, the server and a simulated disk (12 parallel reads of 5 ms) share. One user floods from 8 hosts with 64 threads each. Cells have another user's
medians in ms, from 4 s after the flood began: 06d6d31, and then this design. One run each, on a host that withheld CPUs.

| Flood | `stat` | Listing | Create and unlink | Miss | The flood's calls/s |
|---|---|---|---|---|---|
| None | 0.46; 0.69 | 1.8; 1.9 | 4.6; 3.8 | 6.0; 6.3 | |
| Misses | 41; 0.63 | 123; 1.5 | 525; 4.2 | 105; 8.0 | 2,316; 2,061 |
| Creates and unlinks | 0.73; 0.76 | 1.5; 1.8 | 6.5; 5.3 | 6.2; 6.4 | 967; 1,481 |
| Cached `stat` | 6.8; **1.9** | 16; **8.2** | 34; **17** | 17; 10 | 45,000; 62,000 |

The last row misses the aim of twice. The flood's own mounts then use the same CPUs, and the two causes were not separated. On four busy CPUs, a flood of misses slowed the other's miss 1.1 to 2.5 times.

## A flood of cached calls, with the causes separated

The server had one CPU, another user's mount one, and the flood others. Four mounts on two CPUs made 10,000 calls/s, kept the server 40% busy, and slowed nothing. So the last row above measured
mounts that share CPUs. To saturate the server, the load generator then acted as one user, with 32 connections of 64 `stat` calls each. Cells have the other user's medians in ms, without and with the flood.

| Server | `stat` | Listing of 256 names | Create and unlink | The flood's calls/s |
|---|---|---|---|---|
| 06d6d31 | 0.63; 68 | 1.3; 188 | 3.3; 462 | 35,000 |
| The fair queue | 0.55; 0.52 | 1.2; 1.5 | 2.5; 4.5 | 95,000 |
| With two Ps for the CPU (rejected), two runs | 0.6; 0.5 | 1.1 to 1.4; **5.6 to 5.7** | 2.4 to 2.8; **9.9 to 13.7** | 132,000 to 151,000 |
| One P, and a yield whenever a goroutine waits (chosen), three runs | 0.7; 0.6 | 1.3 to 1.4; 1.4 | 2.4 to 2.9; 3.9 to 4.4 | 101,000 to 104,000 |

The medians are now within 1.8 times. The slowest of 150 listings take 15 to 27 ms, against 2 to 9 without the flood on this busy machine; their cause was not traced.
