# "Identical to a local disk" against "a revocation applies to the next call"

## Where they conflict

A local kernel copies a user's groups into the process at login and fixes access at open. Nothing consults the user database again. So the two promises give opposite answers in these cases.

| Case | Local disk | Next call | Chosen |
|---|---|---|---|
| Membership removed, process still running | Keeps the group | Denied | Denied. A render job runs for days; this is the case that revocation is for. |
| Membership or user removed, descriptor open | Works | Denied | Denied if the open would now fail. |
| `chmod 000` or `chown`, descriptor open | Works | Denied | Works. `git` creates objects with mode 0444 and writes them, and `install` and editors do the like. |
| Directory above the working directory becomes unsearchable | Works | Denied | Works. The kernel's own check allows it. |
| uid that the server does not know | Works | Denied | Denied: it cannot be told from a removed user. |
| Membership added, process still running | Not yet | – | Not yet. The server only ever removes groups, so a process that dropped one on purpose stays without it. |
| Pages already mapped | Readable | Denied | Readable. No call is made. |

The rule: a change to a **file** behaves as on a local disk, and a change to a **user** applies to the next call. `identity = "client"` gives the local answer in every row.

One case satisfies neither promise. After an opener loses any group, the repeated check sees the file's current mode. A descriptor that survived `chmod 000` then fails although the lost group never mattered. Recording which group admitted the open would fix it, but only by evaluating ACLs outside the kernel.

## Dropping a group can grant access

Intersecting the claimed and granted groups looks safe and is not: with mode 0604 the group is what denies. Removing ann from the group would have let her running process read the file. A call with a dropped group therefore runs its checks under both sets. The two passes walk the path separately, so they are [repeated](bugs/journal-27.md) if a rename comes between them.

## Noticing a change to the files

| Option | Result |
|---|---|
| A timer, as NFS has | Not the next call. |
| inotify | Asynchronous, unless drained on each call, and blind to a renamed parent directory or a replaced symlink. Not built. |
| A read lease, to detect a half-written file exactly | `useradd` holds the files open for writing, so everyone would be refused while it runs. Not built. |
| `statx` of both files on each call | Chosen. |

`statx` alone misses a same-size rewrite within one clock tick before Linux 6.13. Git's remedy, reading the file again while it is recent, would mean 100 MB for each call at full size. The loader instead waits until the tick has passed, and takes the inode lock once through `SEEK_DATA`, because `write` sets the timestamps before it copies. The test machine has Linux 7.3, so the test asserts the wait and cannot show the miss.

A file cut at a line boundary cannot be detected, and only grants less. One cut inside a member list could grant more, which is why a group file without a final newline was an error (see "Unusable lines"). The same rule for passwd was needless and was removed.

## Directory users

| Option | Result |
|---|---|
| Enumerate with `getent group` | SSSD does not enumerate by default. Ten million memberships take 1.5 s just to parse. Not built. |
| A deny list pushed to each server | A server that misses the push needs a second authority to learn that it did, and the list can disagree with the directory. Not built. |
| Ask the directory on each call | Two processes for each call. Not built. |
| One leased answer for each active user | Chosen. The directory is the only record. The command shortens the lease to zero where it can, and waits for it to end where it cannot. |

The lease is a constant, because the command must know it for servers that it cannot ask. 30 s trades the wait for an unreachable server against the directory outage that users survive (15 to 30 s) and the load (two lookups for each active user and server every 15 s).

`getent` exits with 2 both for an absent user and for an unreachable directory. A failed renewal therefore leaves the old answer to expire, and does not refuse the user at once.

Plain `getent` over SSSD 2.8 still showed a removed membership, and did so with the directory stopped. A wrapper script that administrators had to install gave no stale answer in 20 changes, and failed while offline.

The server now bypasses SSSD's cache itself. With SSSD 2.8.2 on two busy CPUs:

| Option | Result |
|---|---|
| `SSS_NSS_USE_MEMCACHE=NO` alone | Still showed the removed membership. |
| `sss_cache --user`, then `getent` | Current while online, at 145 and 207 ms for `sss_cache` in two runs. With the directory stopped, `getent` gave the expired entry with exit status 0. |
| `sssctl domain-status`, as in the script | Needs D-Bus and the `ifp` service, which are not defaults. |
| `sssctl user-show` after the lookup | Chosen, 57 ms. It prints `Expired` unless the lookup renewed the entry. |

That is about 0.25 s for each active user every 15 s. It has not been measured with hundreds of active users.

## Servers that join later

With files, each server is its own record, so a new standby with an old passwd file undid a revocation.

| Option | Result |
|---|---|
| Refuse a standby whose files grant more than the primary's | System accounts differ between machines, and it misses a new volume on a new server. Not built. |
| A deny list in each volume's log | Misses new volumes, and changes the log format. Not built. |
| A deny list in the signed cluster map | Chosen. A server learns of a volume from the same map, so it cannot have the volume without the list. |

The cost is a second step to grant access again, `identity restore`; `status` names it. Lifting a record automatically once all servers list the user would undo it when the last current server leaves. The first release rejects unknown keys in the map, so the list is on a line that it reads as a comment.

## Unusable lines

Refusing everybody for one bad line looked safe, but glibc accepts `+::::::` and short lines, so real files have them. Skipping a line can only grant less, because a dropped group is still checked for denials. Only a value that ends an unterminated file can grant more, so only that value is ignored.

## Evidence

`make test-revocation` at commit 4e1b268, in 21 minutes on an overloaded machine: 9,568 revocations of seven kinds under 3,001,914 calls from two mounts. 90,169 calls overlapped a revocation and 899,631 followed one. None of those that followed succeeded, and Porcupine accepted every round. The same run at commit 2a17f90, with redo, also had no violation: 9,438 revocations, 3,001,936 calls, 893,169 of them after a revocation. `FuzzFrames` ran 1.6 million inputs with no failure.

The checker reports violations against servers that ignore their database and against a client that reuses one verdict; both are permanent tests. Each of these edits to the product made its test fail: accepting `..`, following symlinks, comparing 15 of an authenticator's 16 bytes, one key for all hosts, sessions not bound to a host, no repeated open check, no second pass for dropped groups, a refresh that discards nothing, and a lease ten times as long.

Reading the server with these tests in mind found three bugs:

- A duplicate request got a handle built from the duplicate's flags. `chown(-1, -1)` on root's file, repeated under the same sequence number as `open(O_RDWR)`, gave a writable handle and defeated root squash.
- An unlock that splits a range was exempt from the limit on ranges.
- Any host could stop a volume for good by claiming to have seen a later log position.
