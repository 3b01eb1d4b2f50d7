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
