# Job profiles

## The problem

`nelfs trace` printed about 2,800 lines a second for one build, with no process, filter or summary. Nothing said whether the time went to the workstation, the network, the server or its disk.

The options below were weighed on paper; only the chosen ones were built.

## Which calls are the job's

| Option | Result |
|---|---|
| The library counts them | Lost. It misses static programs, Go, page faults and every call that it leaves to the kernel |
| A cgroup for the job | Lost. An ordinary user cannot always make one |
| **`nelfs run` stays as a subreaper, and the mount follows `PPid` in `/proc`** | Chosen. The answer is kept for a second |

The mount sums, so a profile drops no call, as a slow reader of `nelfs trace` does. For one script with `tar`, a program on the mount and a mapping, the profile had 634 of the 635 round trips that `nelfs trace` showed. Without a profile, each request pays two atomic loads and each round trip one more. That cost, and that of an active profile, were not measured.

## The server's part

A flag in the request asks for three times in the reply. The server's own histograms could not be used, since they mix all jobs.

| Option for "disk" | Result |
|---|---|
| Timers around each flush and each read | Exact, but a dozen places in the commit and read paths, and each new wait would be missed |
| **The time in which the call ran, less its thread's CPU time** | Chosen. It has two hooks. It also counts waits for a file's lock, and for a CPU on a saturated server |

## A wrong guess

The first version asked every mount socket of the host. On a machine with mounts in other namespaces it listed them all as missing, and its own mount timed out meanwhile. It now takes the mountpoints from its mount table.
