# Where one system call ends

## The problem

The mount answers a system call's later upcalls from the reply to its first. Eight pieces of per-thread state each
decided by their own rule whether an upcall belonged to "the same call": registers, registers and paths, a ticket, a
one-second timeout. Reading the code showed three ways in which a later call could get an earlier one's answer: a step of
a forwarded walk, a symlink that a create had raced with, and a directory's mode in the sticky check.
`systemcall_test.go` in `fusefs` has the first and the third.

## Options

| Option | Result |
|---|---|
| More rules: cut the path at repeated names, compare descriptors, compare the mount table | Not built. Each earlier rule was defeated by the next reproduction. Two calls can be identical in everything that `/proc` shows. |
| Count context switches in `/proc/TID/status` | Not built. Every upcall sleeps once, in the same call or in the next. |
| A per-thread perf counter on `raw_syscalls:sys_enter` | Not built. It needs tracefs, a descriptor for each thread and a `read` for each upcall, and it enables the same tracepoint. |
| A BPF program that increments a counter for each thread | Not built. Every system call of the host would write to a cache line that the neighboring thread IDs share. |
| A BPF program that clears a flag, if the mount has set it | Chosen. Nine instructions, and threads that do not use the mount only read. The mount reads the flag through a mapping. |

The flags are indexed by the whole thread ID (4 MiB). A hashed table would show boundaries that are not there, which is
harmless for a forwarded reply but would send the rest of a split write twice.

With an exact boundary, the registers and paths are read once for each system call instead of once for each upcall, and
a path that repeats its first name no longer costs a second round trip.

## One program for the host

At first each mount process attached its own program, with a flag that only that process set. With ten mounts on one
host, the programs took 46% of the mounts' CPU time, since each runs for every system call. A flag cannot be shared: a
mount that finds it set does not know whether another mount set it in a later call. A counter can. A mount makes it odd
and takes it as the call's ID, and the program makes it even again, so idle threads still only read (16 MiB).

A mount finds the program by listing the kernel's BPF links, and holds descriptors of them, so the program stays as long
as any mount does. Pinning it in bpffs would have left it running for ever, and needs that file system to be mounted.

## Without BPF

The program needs `CAP_SYS_ADMIN` and thread IDs of the host's PID namespace.
`bpf_get_ns_current_pid_tgid` would not help: it fails for threads in nested namespaces, whose flags would never be
cleared. Without the program the mount keeps no answer of the server, except for a call that `libnelfs.so` has announced
with a fresh ticket, so each component costs a round trip. The state that holds no answer is then reset when the
registers or paths change.
