# Large reads, writes and mappings

## Problem

Reading or mapping a 512 MiB file took 13 times as long as on a local disk, and ten opens a second slowed the scan of a mapping 700 times.

Rates are MiB/s for a 256 MiB file, three runs each. "Quiet" is an otherwise idle virtual machine with 32 cores. "Shared" is four CPUs of a busy one, where runs of one build differ by up to a factor of two.

A profile on the quiet machine gave these times for each MiB that is read: 330 µs to encrypt, 330 to decrypt, 375 in the socket and `pread` copies, 440 in copies within the two processes, and 160 in FUSE's copy to the caller. The last is serial.

## Pages across opens

| Option | Assessment |
|---|---|
| Always set `FOPEN_KEEP_CACHE`, and rely on recalls | No recall follows a change on the server. |
| Compare the attributes of two opens | A change within one tick of the clock leaves the ctime equal, and the client does not know the server's clock. |
| The server gives each READ a page version, and an open asks for the current one | Chosen. It costs a round trip, only if the file has pages that are in use. |

The slowdown from ten opens a second fell from 700 to 1.03 (shared).

Wrong guess: that the open was the only cause. With direct I/O, `fuse_file_mmap` drops all pages at every `mmap`. An open for `execve` cannot be read by a program, so it omits direct I/O when its pages are current. A shared library is opened like any file, so loading it still drops its pages.

## Scans

| Change | Before | After | Machine |
|---|---|---|---|
| A fault window of 1 MiB, not 128 KiB | 348, 347, 361 | 355, 413, 489 | shared |
| Fetching two windows ahead | 541, 552, 509 | 802, 937, 744 | quiet |
| Fetching four | | 751, 847, 816 | quiet |

Four are kept, for networks with a longer round trip. What remains is serial: the faulting thread allocates 256 pages, the mount copies the window twice, and the thread maps it. `FUSE_ASYNC_READ` would overlap those. It was not tried, since `close` could then return before its RELEASE is queued, on which `ETXTBSY` and `flock` rely.

## Reads

Parts are atomic together if they have one data version, a counter that each mutation of the file advances. A server that pushes the parts of one request would need no version, but a reply would then have to find idle connections.

| Parts at a time (quiet) | Reads of 256 KiB | 1 MiB | 16 MiB |
|---|---|---|---|
| 1 | 626, 665, 636 | 828, 886, 857 | 867, 824, 748 |
| 4, each on a new goroutine | 441, 440, 421 | 1,057, 987, 968 | 1,343, 1,329, 1,304 |
| 4, on workers that poll between reads | 673, 756, 739 | 1,161, 1,178, 1,325 | 1,253, 1,363, 1,388 |
| 6 | 772, 752, 713 | 968, 1,160, 1,186 | 1,666, 1,524, 1,291 |
| 8 | 698, 817, 767 | 919, 1,090, 1,008 | 1,107, 850, 961 |

Socket writes of 64 KiB in place of 128 KiB made no clear difference, and 32 KiB lost about 15%.

In that table a 16 MiB read was fetched whole before the kernel got its first MiB. The results below are of a version that answered the start of a read while its rest arrived. That was removed, since a restart or a pause then tore the read ([realwork-13](bugs/realwork-13.md)).

## Writes

A trace of one 1 MiB write (shared) showed 300 µs in FUSE's copy, 360 to 550 µs for the client's retained copy and the wake-up of a sending thread, 700 µs on the connection, and 360 µs on the server. The client now sends from the caller's thread and buffer, and makes its copy while the server writes.

Splitting a write of 1 MiB across connections was estimated to save another 150 µs of 1,400, since the server must join the parts and ext4 serializes the writes to a file. It was not built. Larger writes already travel in parts.

A mirrored volume wrote each byte twice on each disk, which limits it to half of a disk's rate.

| Option | Assessment |
|---|---|
| The standby logs the payload, and the primary does not | The standby's disk still limits the pair. |
| The standby logs the batch without payloads, and acknowledges after applying it | After a crash in between, its log has outcomes whose data is lost. |
| The standby writes the payload into the file before it has the records | Chosen. It needs all earlier changes to the file applied, and so a flush at the start of each run of extensions. |

Two faults of that design were expected, and `TestFailoverDuringShippedPayloads` fails without either remedy: a standby's recovery cuts the file to its size at the marker, and a promotion keeps a payload that has no outcome.

| Build (shared) | Unmirrored, 128 KiB | 1 MiB | Mirrored, 128 KiB | 1 MiB | 16 MiB |
|---|---|---|---|---|---|
| Before | | 275, 319, 326 | 120, 105, 119 | 204, 215, 220 | 135, 122, 127 |
| Runs, shipped payloads, early flushes, and a connection for each call | 169, 204, 252 | 429, 554, 462 | 140, 188, 173 | 295, 321, 301 | 132, 134, 137 |
| Also inline sends, shipped in-place writes, and handlers on the caller's CPU | 320, 300, 353 | 568, 538, 463 | 224, 197, 205 | 344, 428, 352 | 165, 164, 191 |

The changes within a row were not measured separately.

## Result

Three alternating pairs of runs on the quiet machine, before any of this and after it and the transport's changes. During the second pair the host withheld the CPUs for a total of 103 s and 53 s.

| MiB/s | Before | After | Target |
|---|---|---|---|
| Reads of 64 KiB | 262, 48, 259 | 320, 143, 313 | 1.3 times a bare exchange; `nelfs bench` gave 2.1, 2.7 and 2.0 |
| Reads of 1 MiB | 774, 184, 792 | 1,050, 336, 996 | 2,048 |
| Reads of 16 MiB | 709, 182, 663 | 1,548, 540, 1,664 | 2,048 |
| Reads of 64 MiB | 822, 184, 698 | 1,824, 760, 1,931 | 2,048 |
| First scan of a mapping | 319, 86, 315 | 1,070, 308, 760 | 1,536; `nelfs bench` gave 302, 801 and 621 |
| Writes of 128 KiB | 142, 158, 168 | 266, 145, 254 | |
| Writes of 1 MiB | 413, 388, 384 | 486, 255, 488 | 80% of the disk's 1,308, 881 and 1,052 |
| Mirrored writes of 1 MiB, on one physical disk | 131, 114, 227 | 408, 339, 341 | the same |

Every rate misses its target. A second run of `cc1` from the mount fell from 105, 479 and 130 ms to 17, 33 and 20.

The larger window has a price: 50 random faults in a large mapping rose from 19, 46 and 25 ms to 77, 224 and 82. A window of 512 KiB halved that time, and scanned at 480 to 610 MiB/s where 1 MiB gave 320 to 780 (shared).

## Writes over several connections

A write of 1 MiB spends over half of its time in TLS and sockets, on one core of each host, and a bare test over four connections was twice as fast. So the commit
"Send a large write's data over several connections" sent its data ahead in up to four fragments, which the server joined. It also pooled the frames of a larger write's parts.

`nelfs bench --cases sequential,large-file` through one mount, on a directory, on an idle 32-vCPU EPYC guest with Linux 6.18. MiB/s in three alternating runs; the host withheld the CPUs during the first pair.

| | Before | After |
|---|---|---|
| Writes of 1 MiB, in fragments | 122, 358, 333 | 270, 343, 354 |
| Writes of 16 MiB, whose parts are pooled | 469, 521, 504 | 500, 584, 605 |

**Fragments gained nothing, and the next commit removed them.** The pooled parts stay. In a profile on four CPUs, encryption was 11% of both processes' time, switching
between threads 21% and `memmove` 14%. Fragments add a round trip, eight wake-ups and a copy, and the bare test had threads that polled. Each write also fills two fresh MiB,
the client's retained copy and the server's frame, and neither can be pooled until the log and the standby say when they are done with it. That should come first.

Pooling at first corrupted files. The server takes a new `Call` for each attempt to read a frame, and recycled the buffer of one that had only partly arrived. The buffer now belongs to the connection until the frame is whole.
