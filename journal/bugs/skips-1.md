# skips-1: a skipped run of the BPF program leaves a thread its previous call's registers and credentials

State: fixed

## Found by

A review of what the code assumes about the kernel.

## Symptom

With the skip simulated, a `write` of 100 bytes after one of 4,096 from the same buffer wrote 4,096. An `open` used a directory's mode from an earlier call, and a thread kept its groups after `setgroups`. No machine with a real skip was available.

## Cause

The mount took an unchanged record of a thread as proof that the thread had entered no further system call. But `__bpf_trace_run` in `kernel/trace/bpf_trace.c` skips a program that is active on the CPU, and since Linux 7.0 it runs the program with preemption enabled. While one thread is preempted inside it, every other thread on that CPU is skipped. The author of the patch "bpf: Check program recursion per task via bpf_ctx" (bpf-next, November 2026) counted 9,254 skips in 7,966,760 runs of other programs.

An earlier measurement had found no skips, because its kernel booted with `preempt=none`.

## Fix

The kernel counts each program's skips in `recursion_misses`, before the skipped call executes. That count is now a part of the credential and root generations. An upcall that finds its thread's call ID unchanged reads the count too, which takes 0.85 µs. If it has changed, the mount discards the server's answers, and compares the registers as it does without BPF. A split transfer in progress keeps its state, since the count is the whole host's and the call has most likely not ended.

| Option | Why it lost |
|---|---|
| Give every thread a new call ID after a skip | The rest of a split append would be written twice |
| Attach a second copy of the program | It makes a skip rarer, not impossible, and doubles the cost of each system call |
| A classic tracepoint, through `perf_event_open` | It is skipped while any thread on the CPU is inside a map operation |
| Find the affected threads from `sched_switch` | It needs the program's per-CPU counters, and costs each context switch |

The count cannot show that a skipped `chroot` is still in progress. A library channel of another thread of the same process can confirm its base directory in that interval, and keep it.

## Test

`TestSkippedRunIsDetected` detaches a private copy of the program around a `setgroups`, and makes the kernel count a real skip by starting the program from an interrupt. `TestSkippedRunsChangeNoTransfer` and `TestSkippedRunsKeepNoAnswer` run a mount for which every run is skipped. Each failed without the fix.
