# permissions-6: a new owner gets EPERM for an ACL after a remote chown

State: open

## Found by

The permissions tester.

## Symptom

Through a descriptor, `.` or the root, until something stats the file. Also reported as history-11.

## Cause

`set_posix_acl` and `setfl` call `inode_owner_or_capable` on the cached owner before any request, and a `chown` refreshes no other client.

## Attempts

Designed, and not built. No upcall precedes the check, so only a recall at each `chown` can help, and the kernel allows one:

- An open file needs the lookup of its hidden name. The refresh of a size does not suffice: it skips that lookup if the size is right, or if a merged recall carries a size.
- A watched directory needs a lookup of its path, and a volume's root a recall to every client, since nobody holds it.
- So it needs a new kind of recall, with its overdue notice and log record, and `chown` would wait for other clients.

Each such lookup also sets `i_size`, where mistakes have lost mapped stores. This bug is an explicit error that one `fstat` ends. `O_PATH` descriptors would keep it in any case.

## Test

`new_owner_cannot_set_acl.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | error or delay | Another client changes a file's owner | Setting an ACL through a descriptor gives `EPERM` | `fstat` first |
