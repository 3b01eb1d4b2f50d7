# Reads on a congested link

## The problem

4,000 mounts that launched one program with 10 MiB of libraries were sent 275 GB for 44 GB needed, and never finished
([farm.md](farm.md#libraries-collapse-the-launch), [faults-4](bugs/faults-4.md)). Two causes multiply.

1. **Nothing bounded a mount's bytes in flight.** A fault asks for 1 MiB, and a scan for 4 MiB more. At that farm's 92 KiB/s for each mount, one
   fault fills its connection for 11 s. The replies that renew the 3 s page lease, the recalls and the progress reports all wait behind it.
   The bypass connection avoids that queue, but a server has room for only 1,024 secondary connections.
2. **The end of the lease discarded data that was still right.** The drop waits for the locked pages of the READ in progress. That READ
   yields to it and reads its data again. If the lease ends again meanwhile, the next drop removes the pages as soon as they arrive, and the fault starts over.

## Options

| Option | Result |
|---|---|
| Renew the lease on arriving bytes, or on TCP's acknowledgements | Wrong. A paused or deposed primary's kernel does both for longer than its successor waits |
| A longer lease | Delays every writer after a client's death, and only moves the threshold |
| A bypass for every mount | Not built. 4,000 TLS handshakes must cross the congested link within 2 s, recalls and calls still queue, and every server must be upgraded first |
| Replies in fragments that small frames overtake, with `TCP_NOTSENT_LOWAT` | Not built. It needs no estimate, and would cover a sudden congestion and claims of pages too. It changes the framing on both sides, and adds wake-ups to every large read |
| A window from round trips | Not built. A distant server or a slow disk would look congested, and smaller parts make both worse |
| A window from the delay on the link, set to the measured rate × 0.5 s after each reply | **Failed**: see below |
| The same, growing by 1/16 in each round trip for 10 s after congestion | Chosen: `client/readwindow.go` |
| Copies of the pages, used after the server confirms their version | Built in 24f3e0b, and removed in 05621f7. Beside the window it saved 5 to 10% of the bytes, but it was a cache of 64 MiB for each volume, and clients cache nothing |

The delay on the link is a reply's arrival time less the server's clock in it, relative to the fastest reply. So neither part changes the protocol, and both work with servers of 06d6d31.

## Measurements

`nelfs bench farm --mounts 32 --library-mib 10 --job-size 1 --phases launch --replicas 1`, in a network namespace whose loopback device has
`tc tbf rate R burst 64kb latency 100ms`, with `maxSecondaryCount = 0` in the server. One run each. A worker needs 10.2 MiB. The link decides the time, not the CPUs.

| Build | 40 Mbit/s: last worker | Read ÷ needed | 16 Mbit/s: last worker | Read ÷ needed |
|---|--:|--:|--:|--:|
| Before | none of 32 in 180 s; three or more got `SIGBUS` | 2.54 by then | | |
| The first window | 1 of 32 in 180 s | 2.53 by then | | |
| **The window alone** | 74.5 s | 1.05 | 198 s | 1.11 |
| The copies alone | 74.6 s | 1.05 | 180 s, and **5 workers failed** | 1.00 |
| Both | 72.2 s | 1.00 | 181 s | 1.00 |

**The first window gained nothing.** It was expected to settle at the mount's share of the link. But 50 KiB often crossed in one burst, in 65 ms, so the window grew eightfold,
and the next part lost packets and took 2.5 s. One lost lease in each READ is enough for the second cause. A simulated link with a constant rate does not show this.

Windows that were fetched ahead also expired after 200 ms while the scan still waited for an earlier one. They now last while the scan goes on, and none is fetched unless the read window has room for it. This was not measured by itself.

## Costs and limits

- After a second without reads, a read of over 128 KiB takes two round trips instead of one. In three alternating runs on loopback, such a read of 1 MiB took a median of 4.6 ms instead of 3.4. Sequential reads (852 against 867 MiB/s), reads of 16 MiB and scans of mappings stayed within their ranges; the scans varied fourfold.
- A mutation of another file can change the data version between parts, which is likely in a read of many seconds. Parts of a page read now also match by their page version. Any other read of up to 1 MiB is then repeated in one frame.
- A recall still waits for a READ in progress, and the change that caused it fails after 20 s.
- Writes, and the reads that claim a file's pages for a writable mapping, have no window, and rely on the bypass.
- **It is not enough with 4,000 mounts:** see the end of [farm.md](farm.md). The options above that were not built come next.
