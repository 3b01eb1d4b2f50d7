# The cost of running a call as its user

Target: identity checks take at most 10% of a server's throughput with 10,000 users in 1,000 groups each. All figures are from a 32-vCPU AMD EPYC virtual machine with Linux 7.3, with other load.

## The check is cheap, and the switch is not

`Resolve` takes 8.8 µs at that size and allocates nothing: two `statx` calls and a merge of two sorted lists that are not in the CPU's cache. Parsing the 100 MB group file again takes 1.5 s.

The expected bottleneck was that check. It is `setgroups`, which heap-sorts its argument even if it is sorted. `BenchmarkRunAs`, one run each:

| Groups | Set and restore each time | Keep; same groups as the thread's last call | Keep; other groups |
|---|---|---|---|
| 3 | 19 µs | 12 µs | 18 µs |
| 64 | 39 µs | 17 µs | 38 µs |
| 1,000 | 468 µs | 53 µs | 474 µs |
| 65,536 | 46 ms | 2.4 ms | 45 ms |

A thread now keeps its last user's groups, which root's capabilities make irrelevant, and compares them through `getgroups`. A table by thread ID would save that call too, but would be wrong after an ID is reused. This helps one user's build, and not a mix of users.

Writing it exposed a hole in the first version: a nested `RunAs` with equal credentials succeeded, and its restore returned the outer action to root. Nesting is now refused.

## In the server

`BenchmarkIdentityCost`, CPU time for each lookup, two servers run alternately:

| Groups | Unchecked | Checked | Lost |
|---|---|---|---|
| 16 | 90, 97, 87 µs | 100, 102, 97 µs | 10.1, 4.7, 10.4% |
| 1,000 | 481, 493, 494 µs | 511, 522, 506 µs | 5.9, 5.5, 2.4% |

The check meets the target at the stated size, but partly because `setgroups` inflates the denominator. Counting the switch as an identity cost, 1,000 groups lose about 80% of the throughput that 16 have.

The first measurement showed the checking server 18–33% **faster** (137–150 against 182–192 µs with 16 groups). Its user database enlarged a tiny heap, so it collected garbage less often. The benchmark now gives both servers the same memory limit.

## Removing the sort (not in the server)

- **io_uring personalities** switch to registered credentials by pointer. A C prototype that opened one name as 1,000 users with 1,000 groups each took 5.2–5.8 µs for each open, against 357–396 µs with `setgroups` and `setresuid`, and was denied in the same 10% of calls. This would also remove the 12 µs of `setresuid` and `setresgid` from every lookup. It needs the walk to go through a ring, a bounded table of personalities, and the present path for `faccessat2` and for hosts that disable io_uring. It is the next step.
- **Passing only the groups that occur on the path** needs each inode's ACL, and a chgrp between that inspection and the kernel's check would give a wrong verdict. Rejected without being built.
- **A thread for each user** costs a 100 µs handoff and 10,000 threads. Rejected without being built.
