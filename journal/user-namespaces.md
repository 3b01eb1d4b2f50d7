# Root in a user namespace

## Problem

Rootless containers and build sandboxes run as root in a user namespace, and expect to override the modes of their own files ([differences-1](bugs/differences-1.md)). The kernel grants such a capability on a file whose owner and group the namespace maps (`capable_wrt_inode_uidgid`). The server checked each call as the user outside that namespace.

## Options

| Option | Assessment |
|---|---|
| Each request carries the ID maps | The server cannot tell a true map from one that claims another user's files |
| The server's thread enters such a namespace | `setns` refuses a process with several threads |
| An ID-mapped mount of the export for each user | The kernel would decide, but it refuses every write to a file with an unmapped ID, and redo would need the mounts too |
| The mount changes the mode around the call | Others would see it, and a crash would leave it |
| The server adds `CAP_DAC_OVERRIDE` or `CAP_DAC_READ_SEARCH` for the files with the caller's own uid and gid | Chosen. A false claim gains nothing that `chmod` does not, so it needs no trust |

## Design

- The mount first sends each call without the claim, so caches and event loops answer a container as fast as anyone. Only `EACCES` makes it repeat the call with `OwnerCapabilities`. A denied mutation has changed nothing.
- A walk has the capability for one component at a time, if that directory is the caller's.
- A mutation decides once it has locked its files. Each file that is not the caller's must allow, without the capability, what the call may need of it. The checks and the system call then run with the capability, and the intent records that for redo and the standby.

I had expected that a rename of a directory could not be covered, since a name can change between the check and the call. The names are locked by then. Only a process on the server itself could replace one, and so move another user's directory out of the caller's.

The two capabilities travel in the upper half of the word that has root's missing ones. A server of 06d6d31 ignores them and denies the call again, and no standby of that release can follow this log.

Not covered: subordinate IDs ([namespaces-1](bugs/namespaces-1.md)), and a mount without the [annotation](request-annotation.md).
