# permissions-4: FIFOs and sockets get no check through /dev/fd or a bind mount

State: open

## Found by

The permissions tester.

## Symptom

A user reopens a readable FIFO for writing.

## Cause

The only check is at the lookup, and a magic link causes none.

## Attempts

The kernel rules a fix out. `nd_jump_link` and a mount's root make no lookup, and FUSE has no `d_weak_revalidate`. `may_open` and `unix_find_bsd` then call `fuse_permission`, which sends no request for `MAY_READ` or `MAY_WRITE`, and `init_special_inode` gives the file the operations of a pipe.

Demanding read and write permission for every open of a FIFO would refuse the ordinary reader of a 0644 one. For `default_permissions`, see [journal-26](journal-26.md).

## Test

`fifo_reopened_without_permission.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Permissions and identity | wrong access | A FIFO or socket is reached through `/dev/fd` or a bind mount | No permission check | Keep them in private directories |
