# Shared libraries

## Problem

Each start of a program fetched its shared libraries again: 75 MiB for `rustc -vV`, and 299 MiB for Blender. With direct I/O the kernel drops a file's pages at each `mmap`. An open for `execve` could omit direct I/O, since no program reads through it ([large-files.md](large-files.md)). A library is opened like any file, and a program's `read` must go to the server.

## Options

| Which opens omit direct I/O | Assessment |
|---|---|
| Those of files named `*.so*`, or with an ELF header | A linker's or `cp`'s reads would come from the page cache |
| Those that the preload library marks | The loader makes its system calls itself, mostly before any library runs |
| Those whose instruction pointer is in the mapping at `AT_BASE` | musl's loader is its C library, so every open of such a program would count. `AT_BASE` is zero under `ld.so PROGRAM` |
| Those whose instruction pointer is in a mapping of a file with the name of glibc's loader | Chosen |

The mount asks only if the file has pages, so other opens cost nothing more. It takes one `PROCMAP_QUERY`, or a read of `/proc/PID/maps` before Linux 6.11. A process that gives another file that name gets, for its own reads, what a mapping would give it.

The rest is as for a program: the server confirms the page version at each such open, and recalls the pages before a change. The open takes no hold against writers, and needs no permission to execute.

The first load still uses direct I/O. Its faults follow its last `mmap`, so their pages remain.

## Result

`rustc -vV` (1.95, with glibc 2.36) from a volume, over loopback on an idle machine with 32 cores. Each figure is the median of 59 starts after the first, in three alternating runs. The second pair of rows sets `LD_LIBRARY_PATH` to the toolchain's directory, as `rustup` does.

| Build | ms | Times the local disk | Bytes that the server reads |
|---|---|---|---|
| 06d6d31 | 198, 166, 173 | 7.9, 15.5, 14.8 | 79,405,089 |
| a62c559 | 48, 53, 53 | 3.9, 3.9, 4.5 | 3, one for each file's atime |
| 06d6d31, with the variable | 175, 165, 186 | 13.3, 15.9, 14.0 | 79,405,089 |
| a62c559, with the variable | 36, 44, 41 | 3.6, 3.5, 3.3 | 3 |

The local start took 10 to 14 ms, except 25 in the first run of 06d6d31. Other changes lie between the two commits. On a busy machine this one alone took a start from 238 to 75 ms.

The target of twice the local time is missed. What remains is the loader's search, at about 0.1 ms for each of 373 round trips:

- This glibc tries about 19 subdirectories of each search directory, with an `open` and a `stat` each. That makes about 120 calls with a path.
- Each `..` costs a round trip, since the server refuses it and the kernel resolves it without a request. The last directory is `bin/../lib/../lib/../lib`.

The mount now sends `lib/../lib/file` as `lib/file`, and repeats the answer for `lib`. The walk to `file` checks the search permission that `..` needs, and a symlink at `lib` ends the request. One round trip for each call needs a request that carries several paths, in order, on the primary and on the caches. Sending them at the same time would let a call see a later component's state from before an earlier one's.

Later, the call that checks the search before `..` gained a *continuation*: the path that follows. The primary's event loop looks that up too, and reports it only if a component is absent. So it needs no second operation, no hold and no negotiation, and a cache or an older server just ignores it. A start takes 144 round trips instead of 259. Medians of 20 starts on a busy Xeon guest, in three alternating runs:

| | ms |
|---|---|
| The local disk | 11.0 to 12.4 |
| Before | 32.0, 32.1, 34.0 |
| With [cheaper upcalls](upcall-cost.md) | 30.6, 31.4, 29.6 |
| And the continuation | 28.1, 26.7, 27.7 |

On the idle EPYC guest a start now takes 3.1 times the local time ([upcall-cost.md](upcall-cost.md#result)).

The kernel forgets a file within 10 s of its last use, and its pages with it. Keeping it longer would keep the server's holds and the page lease too.
