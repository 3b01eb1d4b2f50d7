# False errors while names change

## Problem

Three tests each saw, once, an error that no local disk gives: `ESTALE` during renames of a directory with a mount below it, `ESTALE` from `O_CREAT|O_EXCL` after an exchange, and `ENOENT` from `link` beside an `unlink`.

Repeating the first test 120 times reproduced nothing. Twelve threads with different nice values, on CPUs that other processes kept busy, did: the races lie between a reply and the moment at which its thread runs again.

| Workload on two mounts | False errors before |
|---|---|
| `lstat` of an attached directory during its renames, beside exchanges | 1 in 6,700 calls |
| Exchanges of two directories, with lookups of both | 5 in 6,400 calls |
| `link`, `unlink`, `chmod` and `lstat` of one file | 7 in 3,100 links |

## ESTALE

The kernel walks a path again only once. The mount used that retry for several purposes, each of which assumed that it was still available.

| Cause | Change |
|---|---|
| The old name of an attached directory gave `ESTALE`, and the second walk found the dentry again. The node table shows a move at the reply, before the kernel makes it or fails to. | The deferred failure is `ENOENT`. If another file has the name, the mount's own lookup proves the move first. |
| A lookup that met a running repair sent the dentry to a temporary name in the root. The move back needs the trylocks of `__d_unalias`, which a rename within one directory never needs. | Only a missing permission or a result that depends on the move leads to a temporary name. |
| A second walk attempted the move of another directory. | A walk that may be the last attempts none. The directory gets a new inode. |
| One thread's success ended a pending move that another thread had given a different parent. | After a directory's first move the table is not trusted. The caller's kernel stack shows whether the lookup is a revalidation, which moves nothing. |
| Two lookups could register one new node under two parents, between the check and the registration. | Both happen under one lock. |
| An attached directory cannot get a new inode. | In a last walk the mount first moves it, with retries, to a temporary name in the new parent. |
| The reply to `mkdir` could need a move, and the kernel would then repeat the call. This was found by reading, not seen. | That reply names an alias inode. |
| A last walk got a new inode, and another thread gave that a dentry under another parent first. `mkdir` still failed 3 times in 3,400 calls after the other changes. | Until the new node has had an upcall, the other lookup gets a new inode too. Then none of 5,500 failed. |

The first version let each waiting lookup prove the move by itself. On an emulated 6.18 with busy CPUs, the test of a reused name then lost a mount once in 64 rounds. Those lookups now run one at a time. The next section has the cause.

`ECHILD` would gain one more walk, but only while the first attempt is the RCU one, which the mount cannot see. A new inode for every move would end the repair of `getcwd`. Neither was built.

## Detached mounts

A request does not say which dentry it revalidates. If a walk finds an attached directory, and its handler starts after a successor has the name, the reply makes the kernel invalidate the directory. The successor's first lookup used to sleep for 100 ms.

| Experiment on an emulated 6.18 | Lost mounts |
|---|---|
| The test of a reused name, with the sleep | 0 in 9 runs |
| The same without the sleep | 1 in 9 runs |
| One handler blocked until the successor has the name, with the sleep | 2 in 2 |
| 40 local exchanges beside three threads that call `lstat` | 2 in 2 runs |

Linux 7.3 kept the mounts in the last three. The reason was not found in its source.

The successor's first lookup, or the one before its local creation, now records the system call ID of every thread of the host. A thread is removed from that list once its ID has changed, it has begun a LOOKUP, or its kernel stack shows that it holds no unvalidated dentry. A thread that is still listed when it revalidates the name gets `ENOMEM`. The wait for them only makes that error rare. It cannot be unbounded, because a running thread shows no stack. With 1,700 threads on busy CPUs, the test's 20 rounds took 4.1 s instead of 3.8 s, in one run each.

An exchange gives the name to the successor without a lookup, some time after the reply. One version failed every revalidation until the mount's own lookup had proved the swap. It kept the mounts in 5 runs, but gave `ENOMEM` to 164 of 200 exchanges, and to sequential calls. So older kernels now get `EBUSY` for the exchange of a directory that has a mount below it.

## ENOENT from link

The extra link in a lookup's reply had three gaps. The kernel discards a reply that another change has overtaken, GETATTR and SETATTR restore the true count, and a removal did not find its node if a lookup of another hard link had taken the table's one name.

A permanent extra link would end `IN_DELETE_SELF`, and would need a notification for each `stat`. So only during a link does SETATTR add one too, and the kernel keep nothing of a GETATTR. And when a link and a removal of one file overlap, the mount reads the kernel's count through the hidden name, and repeats that lookup until it is two.

## ENOENT for a name that exists

On Linux 6.1, an `lstat` of `job9` gave `ENOENT` once, after an attached directory had moved to `job9.old` and a new one had taken its name. With 48 threads that start at random times during the move, 7 of 2,256 calls did. Each of the 7 requests had a torn name such as `job9.`, with the length of the old name and the bytes of the new one. The mount recognized the dentry and kept it, but deferred the server's `ENOENT` for the torn name.

Linux 6.1 and 6.12 take a revalidation's name from the dentry, so it can also be a temporary name, or a later name that the directory has lost again. In all three cases the deferred failure is now `ESTALE`. The dentry has moved already, so the second walk does not find it. Then none of 4,224 calls failed.

`ESTALE` for every name that the caller's path lacks was not built: a `mkdir` through a symlink to the old name would return it. Two other guesses were wrong. A deferred failure ends with its system call, and `ENOENT` for a hidden name only invalidates the hidden dentry.

## What remains

- On Linux 6.1 and 6.12, if a dentry moves between a walk's finding it and the start of its revalidation, the request has the complete new name. The walk then continues in the renamed directory. This is the likely cause of the two calls of those 6,480 that returned the old inode. A symlink to the new name causes the same request.
- A `rename`, `mkdir` or the like of an attached directory holds the locks that its move from another parent needs, and gives `ESTALE` if the mount has not followed that move yet.
- Before Linux 7.3, a stalled walk can still detach mounts if the stall lasts a minute, after which the list expires. The same holds after 100 ms for a caller outside the mount's PID namespace, and at once for a mount that no scan has found yet.
- The hidden name needs the lock of the volume's root. A link into the root, or a removal there, relies on the extra link alone. If another call has that lock and waits for one of the caller's, both wait for the lookup's timeout: an `unlink` in a subdirectory took 2.004 s beside a `link` of that file into the root.
