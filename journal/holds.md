# Knowing when an unlinked file can be freed

## Problem

An unlinked file must live while any client can use it: through a descriptor, an O_PATH descriptor, or a system call between its LOOKUP and its OPEN. FUSE reports only the first. For the others the only signal is FORGET. One server has 8 million handles, a budget of 100 bytes each, and no grace period.

## Options (reasoned, not built, except the last)

1. **An open-handle table on the server, reasserted after a restart.** Needs a close RPC, misses O_PATH, and needs a timer for the lookup-to-open window. A timer is a wrong answer waiting for a paused process.
2. **No state; ask every client about each orphan.** No per-handle memory at all. But 37,000 unlinks/s × 4,000 clients × 8 bytes is 1.2 GB/s, and one absent workstation delays every orphan by a lease.
3. **A Bloom filter for each session.** 4,000 probes for each orphan, no deletion, and it cannot serve ETXTBSY or page invalidation.
4. **Release with the tag of the latest grant.** Wrong: with grants 9 and 10 both counted and reply 9 still in flight, releasing 10 drops a hold that the client is about to use.
5. **Counted holds for each connection**, like FUSE's nlookup. Within one connection every reply arrives or the connection dies, so counts are exact. A new connection restarts them by reassertion, which is also the restart path, so there is one mechanism and it runs on every reconnect. Chosen.

## Consequences

- The server's table follows the clients' kernel inode caches and not their opens, so the mount prunes idle inodes.
- Entries belong to the session and carry a connection number. With one holder for each connection, a reconnect storm would have turned 8 million sole entries (24-byte slots) into shared ones (a 120-byte map each).
- The same table, with other kinds, gives ETXTBSY and page invalidation.
- ETXTBSY fails open when the other client does not answer. A linker's client that dies within the 20 ms release delay would otherwise make a finished binary unrunnable for a whole lease.
- A local `rm` frees space at once, and ours a few round trips later. A call that gets ENOSPC just after an unlink therefore waits for the reaper and tries once more.

## Dirty pages of a paused client

Wrong guess: that a page lease is enough, because a client that loses its server drops its pages. Dropping a dirty page writes it back. The independent check paused a client with a dirty mapping, let another write and fsync one byte of that page, and saw the late writeback undo it, with no error anywhere.

Refusing the late writeback would have lost the paused client's stores after 4 s, silently if it had already closed the file. Comparing mtimes fails on the client's own concurrent writebacks. Ownership of writable pages is now logged and outlasts a silence, like a lock: others wait until the owner answers or its session ends, and only then is its writeback refused. The first fix refused it only for drops that the client had started itself; the repeated check caught a drop started by a recall that had waited in the socket.

## The reserve on a full disk

The hidden link can need a new directory block, so a 16 MiB file gives up 1 MiB at a time. At first it simply truncated and tried again. A client that kept writing took the rest of each megabyte, and after 16 of those `rm` failed with ENOSPC, at the 1,889th of 2,000 open files. Calls that allocate now wait while the reserve is lent, and it takes back what the link did not use.

## Batching releases

Releases waited 20 ms, so with calls 90 ms apart nearly each was a request of its own. References and read holds now wait for up to 3 s, unless a recall arrives or 256 are queued. A recall's acknowledgement travels in the same request.

Releases and pings as a share of the busy server's requests, in one run each of `nelfs bench farm --mounts 32 --library-mib 0`:

| Phase | Loopback: before | After | At 16 Mbit/s: before | After |
|---|--:|--:|--:|--:|
| Launch | 11% | 1% | 11% | 2% |
| Compile | 9% | 1% | 12% | 3% |
| Load | 15% | 4% | 22% | 4% |
| Publish | 36% | 47% | 57% | 49% |

**The publish phase has not gained.** It has only about 200 calls on that server, and its counts vary from run to run. A worker closes three written files in 11 calls, acknowledges the recalls of the shared log, and pings while it waits.

| Option | Why it lost |
|---|---|
| Delay every kind | A client that dies within the delay keeps a finished program busy, or its pages owned, for a lease. An unlinked file's space must return within the server's 300 ms wait |
| Put the releases in the next request's `Holds` | Not built. It would cover write holds too. A server of 06d6d31 ignores that field and has no way to say so, and the server's read path would have to release before it executes |

The cost: for 3 s after a close, another client's resize still sends one recall, and waits up to 3 s for it if this client has just died.

## Repeated grants of one file

With every call an open of one file, a primary validated 1.5 million calls/s on 4 CPUs, against 3.1 million without holds. A profile had only cache misses: each open locked and searched two shards that all CPUs write.
An account now remembers its latest grant, whose holds the table already has, and only counts a repetition; a release of that file first moves the count to the table. With an inlined search, and a pass of its own for
finding a batch's clients, one run on two shared CPUs went from 1.3 to 2.3 million calls/s. The three changes were made together.

## Releases in the next request

That option was built once the last reassertion exchanged feature bits. Each call and ping on the main connection carries the queued releases, and the server's
reader applies them. A write hold waits for the reply to a running call, since the caller's next request usually follows at once. None travels on a secondary
connection, where the acknowledgement of a recall could overtake it and give a false `ETXTBSY`.

Control requests as a share of a server's requests, in one run each of `nelfs bench farm --mounts 16 --library-mib 0 --job-size 1 --phases publish --frames 5` on loopback:

| Show | Before | After |
|---|--:|--:|
| Largest | 34% | 33% |
| Second | 26% | 24% |
| Smallest | 18% | 10% |

**The gain is small where many workers share a log.** The share grows with the workers of one show, as the recalls of its shared log do, and an acknowledgement cannot wait for a further call.

The simulation duplicates mutations on one connection, and found a leaked orphan: the duplicate released its holds again, and the count wrapped. The server now takes carried holds only with a rising tag.
