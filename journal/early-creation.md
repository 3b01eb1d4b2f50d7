# One flush for mkdir and symlink

## Problem

A reply has the new file's ID, so the log must have it first. A regular file gets its ID from `O_TMPFILE` before the intent. A directory or symlink has none until it has a name, so it took a second flush for its outcome, and a second exchange with a standby.

## Options

Only the last was built.

1. **An ID from the log.** Every directory would need an alias for ever, and every walk an index lookup for each component.
2. **Make it in a staging directory, and rename it.** That must imitate the parent's default ACL, setgid bit, project and flags, and a directory rename takes the file system's global lock.
3. **Let the client replay the ID.** `st_ino` would change if the client died too.
4. **Execute first, and flush the intent and the outcome together.** A crash can then leave a file that the log lacks, and the retransmission would give `EEXIST`. So recovery must find it.

Metadata commits in order, so a note that is itself metadata survives whenever the file does, without a flush. It is an xattr of the progress marker, which needs no new inode. The note has the intent's log position and the epoch, so it becomes void by itself and is never cleared.

Completing the noted call, instead of undoing it, is wrong. After `unlink x` and `mkdir x`, the unlink may lack its outcome, and its completion would meet the new directory.

The name's lock hides the file, but a `stat` of the parent takes no conflicting lock, and would show a link count and an mtime that a crash then reverts. Waiting for the flush would delay every path through a busy directory. So the parent shows its earlier attributes, and a `stat` waits only if another change to it has begun meanwhile.

## Measurements

500 serial `mkdir` calls through a mount, in ms each, from the runs in [deferred-changes.md](deferred-changes.md#measurements).

| | Before | After |
|---|---|---|
| Unmirrored | 1.33, 1.21, 1.43 | 0.91, 1.13, 1.12 |
| Mirrored | 2.34, 2.33, 2.93 | 1.45, 1.78, 1.90 |
