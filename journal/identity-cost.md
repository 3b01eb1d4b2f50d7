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

## Selecting groups

The kernel asks only for an inode's group and the groups in its ACL, so a user with more than 32 groups now runs with just those. The objection below, a chgrp between the inspection and the check, is met in two ways. A mutation and a path's last component hold their inodes' locks. For the directories above, a counter of directory chowns and xattr changes makes the call fall back to the general walk, with all groups, if one overlaps it.

`BenchmarkDepth8`, two users alternating, CPU µs for each call inside the volume, one run at load 175:

| | No groups | 1,000, all set | 1,000, selected |
|---|---|---|---|
| open | 37 | 584 | 81 |
| ENOENT | 30 | 541 | 40 |

What remains is reading two ACLs through `/proc/self/fd`, and a second switch for the last component. Paths that the directory cache lacks, and the directories above a whole-path mutation, still pay the sort.

## Other ways to remove the sort

- **io_uring personalities** switch to registered credentials by pointer. A C prototype that opened one name as 1,000 users with 1,000 groups each took 5.2–5.8 µs for each open, against 357–396 µs with `setgroups` and `setresuid`, and was denied in the same 10% of calls. This would also remove the 12 µs of `setresuid` and `setresgid` from every lookup. It needs the walk to go through a ring, a bounded table of personalities, and the present path for `faccessat2` and for hosts that disable io_uring.
- **Passing only the groups that occur on the path** needs each inode's ACL, and a chgrp between that inspection and the kernel's check would give a wrong verdict. Rejected at first, and then built as above.
- **A thread for each user** costs a 100 µs handoff and 10,000 threads. Rejected without being built.
