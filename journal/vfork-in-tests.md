# ETIMEDOUT in fault tests before any fault

## Problem

In one full test run, a create in the set-up of `TestUnreachableServer/kill` failed with ETIMEDOUT while its server was running.

The first guesses were a lost wake-up in the new call path, a stalled host disk, and starvation beside threads with nice -20. The history records of the parallel tests ruled out all three. From the same instant, every call on all three mounts of another cluster *with a proxy* blocked for 25.0 s, while clusters without one completed thousands of calls. No test started a worker process in those 25 s. So the test process, which runs the proxies, had stopped.

## Cause

A loop of deferred writes beside loops of `exec.Command` and `runtime.GC` stopped the same way after 50 files. The kernel stacks of the children showed two paths into `fuse_flush` before the end of `vfork`:

- `dup3`: Go moves its status pipe to the number after the child's highest descriptor, which closes whatever the parent has there.
- `execve`: Linux 7.3 flushes close-on-exec descriptors in `exec_mmap`.

A FLUSH of a descriptor with retained writes waits for the server. The parent's thread is in a raw system call, so a garbage collection stops all other goroutines and waits for it. That includes the proxy which must carry the request, and any test that is about to restart or resume a server. Only the call's timeout ends the deadlock.

## Options

| Option | Verdict |
|---|---|
| Run the proxies in another process | Leaves the deadlock with a killed or paused node |
| Start all programs through a helper process | Over a hundred call sites, and every new test must remember it |
| Skip the sync when a child closes the descriptor | Breaks P1: the mount cannot tell that close from any other |
| Collect garbage only while holding `syscall.ForkLock` for reading | Chosen: one place covers every fork and every reason to wait |

`test/scale` keeps the runtime's pacing, since it overloads its own process on purpose.

On one CPU the test of this still timed out, without any collection: the thread in `vfork` keeps the only P. So `GOMAXPROCS` is at least 4.

## Side effect

The failure was a panic, after which the history workers recorded errors in a loop, 46 GB in all. They now get SIGKILL when the test process dies.

## A second stop

After that change, all four clusters of one `TestFaultsUnderLoad` run under the race detector lost every proxied connection for the same 26 s, while their nodes kept logging. That test hardly forks by then, but it had a writable mapping of a mounted file. A repeated page fault holds `mmap_lock` while it waits for the server, and the runtime's next `mmap` then blocks outside any system call that the scheduler knows. The mapping now lives in a child process. No stack of the stopped process was captured, so this cause is an inference.
