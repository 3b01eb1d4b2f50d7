# Whole-path forwarding

With zero timeouts the kernel sends one LOOKUP for each component, so a depth-8 `stat` took 9 round trips. docs/design/mount.md has the mechanism and its rules.

## Gain

Commit d947469 against its parent, which differ in nothing else:

    nelfs cluster up --dir D --servers 1 --clients 1 --delay DELAY
    nelfs bench WITH --compare WITHOUT --files 16 --sources 16 --jobs 4

Mean of the median of three alternating runs, without → with. Other work kept the machine's 32 cores at a load of 80 to 110, so every wake-up was slow: read the ratios, not the times. The parent has redo, so it differs from `baseline` in the cases that mutate.

| Case | Delay 0 | Delay 200 µs | Delay 2 ms |
|---|---|---|---|
| stat, depth 1 | 0.84 → 0.59 ms (1.4×) | 1.48 → 0.86 ms (1.7×) | 5.8 → 3.4 ms (1.7×) |
| stat, depth 8 | 3.49 → 1.26 ms (2.8×) | 6.83 → 1.44 ms (4.8×) | 27.5 → 3.9 ms (7.0×) |
| failed open | 3.64 → 1.00 ms (3.6×) | 6.39 → 1.68 ms (3.8×) | 25.3 → 4.0 ms (6.4×) |
| open, read, close | 4.34 → 1.81 ms (2.4×) | 8.43 → 2.32 ms (3.6×) | 29.9 → 7.2 ms (4.1×) |
| create, write, close, rename | 7.04 → 6.93 ms (1.0×) | 8.95 → 8.68 ms (1.0×) | 20.8 → 18.0 ms (1.2×) |
| C build | | 10.9 → 4.19 s (2.6×) | |
| No-op build | | 777 → 371 ms (2.1×) | |

The rates of the three runs stayed within 25% of their median, except plain open-read-close at delay 0 (210 to 308 a second).

Forwarding removes round trips and no upcalls, so at delay 0 the upcalls' wake-ups bound it. In the mount's CPU profile of a depth-8 stat, comparing the registers and the path at each upcall took 17%, replies 16%, reading requests 14%, the call to the server 9% and reading the groups 5%.

## Which rules are needed

Each rule was removed in turn, and the tests run:

| Removed | Fails |
|---|---|
| Comparing the path | `TestCallWithEqualRegistersTakesNoStepOfEarlierCall` |
| Comparing the registers | nothing: every reproduction also changes the path. Kept, since they are read anyway |
| Both | that test, and `TestDescriptorCallTakesNoStepOfEarlierPathCall` |
| Cutting at a repeated first name | `TestCallWithEqualRegistersTakesNoStepOfEarlierCall` |
| Checking for a newer size | `TestForwardedSizeDoesNotTruncateNewerPages` |
| Checking for a newer name | `TestForwardedNameDoesNotUndoNewerRename` |
| Releasing a refused open's hold | `TestOpenThatTheKernelRefusesLeavesNoHold` |
| Checking search permission before `..` | `TestRandomPathsMatchTheServersDisk` |
| Stopping reads at a page boundary | `TestPathBeforePageOfTheMount` |

The prototype's reproductions were all about a later system call. Reading the kernel's source gave four more:

- **An old size loses data.** The kernel drops a reply that is older than its last change by comparing `attr_version` from when it sent the request. A planned reply is older than its request, so an `ftruncate` and a store by another thread were undone.
- **An old name** moved a directory's dentry back after a local rename.
- **A forwarded open that the kernel refuses** left a write hold, and another client got `ETXTBSY`.
- **`rename("x", "x")` and `rename("a/x", "a")`** that fail would leave the second path's step, which equals the next call's first upcall.

No kernel counter identifies a system call, short of a tracepoint that would slow all of them. Context switch counts advance in the same way within a call and across two. So the rules make a leftover step unreachable and cannot prove it; docs/design/mount.md states what remains.

## Choices

- **rename and link** walk both paths in two parallel calls. That gives 2 round trips with no new operation in the protocol.
- **No timeout on reading the caller.** The prototype deadlocked with one worker, when the path lay in a page of the mount or another thread held `mmap_lock`. Workers are unbounded here, and the tests of those cases pass. A timeout would cost a goroutine handoff at each upcall.
- **`process_vm_readv`, not `/proc/TID/mem`.** A kept descriptor of the latter would go on reading the parent's memory after `vfork` and `execve`.
- **Not built:** answering a create's last LOOKUP with ENOENT without asking. It would save a round trip only for a path of one component, and would unhash an existing file's dentry.
