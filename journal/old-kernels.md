# Older kernels

## Problem

The suites had run only on Linux 6.18 and 7.3. On Debian's 6.1 and 6.12, a denied `stat` detached other users' mounts, deleted files kept their space, and shared mappings failed or were incoherent. The first run of the conformance suite there failed 23 checks on 6.1, 20 of them with `ENODEV` from `mmap`, but only one on 6.12. It had no check for a mount inside a volume, or for a writeback in progress. The options below were judged from the source of 6.1.197 and 6.12.124; only the chosen ones were built.

## A lookup that contradicts a dentry

`fuse_dentry_revalidate` reports "invalid" for every error but `ENOMEM` and `EINTR`, and `d_invalidate` then detaches the mounts.

| Option | Result |
|---|---|
| Fail, and look the name up again as its user | Repairs `getcwd` after a gap, and no mount. |
| Always `EINTR` | Go and Python repeat the call for ever. |
| Always `ENOMEM` | Safe, but every denied path through somebody's working directory has the wrong errno. |
| Always confirm, and fail the next request | `O_PATH` and a covering mount need no next request, and would gain access. |
| Confirm if the registers show that a request follows, else `ENOMEM` | Built. It needs the exact end of a system call. |

FUSE announces no mount, and runtimes mount through descriptors in other namespaces. Keeping each `mountinfo` open for `poll` would keep its namespace alive. So the mount reads `/proc` when a reply is about to invalidate a directory, and twice after a lookup that may prepare a mount.

A walk can find a dentry just before a repair moves it, and the reply then invalidates it under its new name. Such a LOOKUP looks like a fresh one, which must get `ENOENT`. The caller's kernel stack tells them apart.

Wrong guesses:

- That the oldest process of a namespace sees all its mounts. Here that was a kernel thread, which saw none. The scan now reads one table for each namespace and root.
- That the deferred error for a renamed directory can be `ENOENT`. GETATTR takes that for a removed directory, and succeeds. `ESTALE` makes the kernel walk again.
- That two repairs are independent. The check of an exchange failed once; the likely cause is that one's lookup invalidated the dentry that the other had just moved. Their first attempts are now serialized.
- That a kernel which keeps a dentry after errors keeps it after `ESTALE`. 7.3 does not, so a walk through a renamed directory's old name to its mountpoint detached the mount every time. A trace of all lookups showed it, after a race test had lost 2 mounts in 200 rounds.

One run on 6.12 lost a mount whose old name another directory had taken. By the source, that happens if the new directory is registered between a walk's finding the old dentry and the reply. The handler now remembers the name's node at its start, and a reused name waits 100 ms for handlers that have not started. 200 rounds on 7.3 did not reproduce the loss before the change, so this cause is not proven.

Another run on 6.12 lost a mount in a race of lookups with 100 renames. Reading the code gave two possible causes, which are fixed. A reply that a rename had overtaken moved the dentry to a name that the table never recorded. And a signal can wake the caller while its stack is read, which made a revalidation look like a fresh lookup.

The test of a reused name then failed in 2 of 4 runs on 6.12. A trace showed a LOOKUP of `.move` in the old parent: that kernel takes the parent and the length of a dentry's name first, and copies the bytes later, when the dentry had become `.moved-…`. The mount now recognizes the start of an attached directory's new name. If those bytes spell a sibling that the kernel knows, the mount is still lost.

## A renamed file that is a mountpoint

Only `vfs_rename` moves a file's dentry. The mount could make that call on itself, from a namespace without the mount, but it learns the new name only in a lookup that holds the parent's lock. The mount used to stay under the old name while the new name showed the covered file, so writes went to the wrong file. Both names now fail. The node table has one name for each file, so a lookup of another hard link also used to end the protection.

## Eviction without NOTIFY_PRUNE

Invalidating each name needs a table of all names, waits for the parent's lock, detaches a mount on a file, and makes an `O_PATH` descriptor show "(deleted)". `drop_caches` affects the whole machine. `reconfigure_super` calls `shrink_dcache_sb`, which drops exactly the unused dentries of one volume. With zero timeouts those save no round trip.

## Writeback through temporary pages

`fuse_launder_folio` waits only for a page that is still dirty, so a recall could end while a WRITE was queued. The mount now empties the queue and waits for that file's writebacks. Copies that `fuse_set_nowrite` holds back are in no queue. Its callers hold the inode's lock, and `fuse_reverse_inval_entry` takes that lock before it checks for a directory, so that notification is a barrier. The holder may be waiting for the server, and the server for this recall.

| Option | Result |
|---|---|
| End the wait after a second | A read on another client returned old data behind a truncation of 4 s, on 6.12. |
| Wait without a limit | Two clients that truncate one mapped file could wait for each other until their calls time out, even without a copy. Not built. |
| End the wait only while `nr_writeback_temp` is zero | Built. The counter is for the whole host, and reading `vm.stat_refresh` makes it exact. |

## MAP_SHARED on 6.1

`mmap` sends no request, so direct I/O would have to be off from the open. Reads would then come from the page cache, and appends would be split at pages. Doing that only for names that end in `-shm` would serve one program. Doing it for read-only opens would serve Go's compiler, which maps its imports. With `auto_inval_data` each `read` would send a GETATTR, at which the mount could check the permission. But every read would then take two round trips and a page lease, and every write a recall from each reader. That was not built, and `ENODEV` stays.

## Two unexplained failures on an emulated 6.1

- One guest had soft lockups on all four CPUs, in threads of `nelfs`, from 11 s after its boot, while it ran a script that starts a cluster and maps a file. The console showed no stacks. The emulator, the kernel and the mount are all possible causes.
- In `RingOffsetsWithReusedEntry`, one asynchronous write gave `ECANCELED`. The guess is that io_uring failed to start a worker; it was not checked.

## A panic of an emulated 6.12

A guest with two CPUs stopped in `RingOffsetsWithReusedEntry` with `Oops: int3` at `fuse_send_one+0x85`, the static call of the tracepoint `fuse_request_send`. The dumped code had a `call` there, and no breakpoint. That is the emulator's fault for which the guest boots on one CPU: a CPU executes a breakpoint that the kernel has already removed. The kernel patches that call when a program is attached to the tracepoint or detached, so it can also happen after the boot; what patched it in this run was not traced. `GUEST_CPU_COUNT=1` excludes the race.

## A timeout of an emulated catch-up

`quota_suspension_reaches_other_volume.py` once waited 300 s in vain for `volume wait-sync`, on 6.1 with two emulated CPUs on a saturated host. That run kept no server logs, so its cause is unknown. With logs, the standby was in sync after 39 s and 75 s, and after 72 s with release 06d6d31. Of the 75 s, the catch-up took 16 s; the rest passed before it began, while the etcd members joined. A later run on four emulated CPUs passed in 105 s. A script whose set-up fails now prints the end of its hosts' logs.

## Starved guests

| Failure | Cause |
|---|---|
| On 6.12, an append of 5 MiB got `ETIMEDOUT` in `LargeAppendsAreContiguous` | The four emulated CPUs got half of one CPU of the host. With two emulated CPUs on two of their own, the whole conformance suite passed |
| On 6.1, the server did not start within 2 minutes | The guest counted 1,922 s in under 3 minutes of the host. Probably it calibrated its TSC while the host had preempted it; that was not traced. `tsc=reliable` turns off the check that would notice it |
| Timeouts in `TestLocalSocketsRefuseConfinedRoot` on both kernels, in `TestRevocationBypassesSSSDCache` on 6.1, and on 6.12 in `TestRevocationUnderLoadThroughCaches`, the set-up of `TestRootInUserNamespaceOverridesOnlyItsOwnFiles`, and `TestPrograms` (ccache, rsync, python) | Not established. Each guest's four CPUs had about one CPU of the host or less. A second run of the revocation test passed on both kernels, which explains nothing |
