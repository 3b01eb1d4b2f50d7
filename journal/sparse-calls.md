# The CPU time of sparse calls

## Problem

In a farm of 4,000 mounts each makes a call every 20 ms, and took 575 µs of CPU time for it. On workstations that had lost 60% of their time to the hypervisor, that set the tail ([farm.md](farm.md)). A profile of one workstation, with 32 mounts on four CPUs, during the launch:

| Share of the mounts' CPU time | |
|---|--:|
| The thread that serves the upcall | 40% |
| Go's scheduler and poller | 25% |
| The goroutine that reads a cache's link | 15% |
| Go's monitor thread | 9% |
| The links' timers | 5% |
| Within those, the first use of heap pages | 10% |

A call needs two wake-ups, for the upcall and for the reply. It took about fifteen. In the publish phase, 68% went into scans of `/proc` by package `deadline`.

## Changes

One `stat` of depth 4 under `nelfs run` every 20 ms, on a busy machine; sums over `/proc/PID/task/*/schedstat` for 100 calls, in single runs. The switches are more exact than the times.

| | Through a cache: µs | Switches | On a secondary connection: µs | Switches |
|---|--:|--:|--:|--:|
| Before | 605, 596, 631 | 15.2, 14.4, 15.2 | 364 | 5.2 |
| All changes | 391, 400 | 3.9, 4.0 | 339 | 3.8 |

The right half shows the gain of the monitor and the system calls alone, and the rest of the left half's is the caller's own wait.

- **The caller sleeps on the socket itself.** Go's poller watches an epoll instance that has the socket, so two `epoll_ctl` calls take the socket from it and give it back. `SO_RCVLOWAT`, which hides input from that poller for a polling thread, would hide it from a sleeping one too.
- **An answered call sets no timer.** The caller's own sleep ends when a hedge or heartbeat is due. Each new earliest timer woke the poller, and each expiry about five threads.
- **Go's monitor has a timer slack of 100 ms while sleeps are infrequent**, instead of 2. It sleeps until a P runs, and each return from a system call woke it. It then also preempted the thread, whose scheduling count never changes. The table above has a first version, with 25 ms at all times. But frequent sleepers keep up to 40 Ps, and a few blocked system calls could then have stalled every goroutine for 50 ms. A thread that the monitor starts also inherits its slack, so each new thread's is now reset within a second. Notifications that wait for a page or a lock now release their P.
- **Six system calls fewer.** The boot clock was read with two, twice for each call. A `recv` preceded the wait, and a `ppoll` followed it.
- **The [waking program](cpu-workers.md) is attached only while a volume is busy.** Each process has its own, and all 32 ran for each request. That cost falls on the caller, and was not measured by itself.
- **No scan of `/proc` while the server's progress keeps all calls young.**
- **A secondary connection needs 128 calls a second**, instead of 16. A farm's mounts then open none.

## What failed

- The first version lost a wake-up, which `TestReceiverDeliversWhatPollersLeave` found. `EPOLL_CTL_MOD` wakes nobody if the socket is still on the ready list, and nobody ever read that list. The reading goroutine now does.
- With replies that take over 50 ms, the sleep only adds system calls: 4,000 sessions of one process took 103 to 140 µs for a call instead of 51 to 70. Callers now omit it after four such calls.
- Huge pages for the program's text, by `MADV_COLLAPSE`, changed nothing: 361 µs against 370 and 356.

## What stands in the way

The same call takes about 95 µs in a loop, with its polling. The rest is cache misses: two thirds of the time is in user space, and no function has over 2% of it. A call allocates about 5 KiB, of which go-fuse takes 1 KiB for each upcall; until the first collection, those are new pages. Through the plain mount each further component adds a wake-up of the reader and of the caller.
