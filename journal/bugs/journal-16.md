# journal-16: ".." uses the old parent of a directory that is not watched

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

After a remote rename, `../x` through an `O_PATH` descriptor, or one that is under a second old, reaches the old parent.

## Cause

The kernel follows `..` without a request, and the mount watches an open directory only after its first second.

## Attempts

None was built.

| Option | Assessment |
|---|---|
| Check the descriptor's directory when a path starts with `..` | A create's first request comes with the old parent locked. `__d_unalias` needs that lock, so the dentry cannot move, and the second walk fails in the same way. |
| Watch each directory from its open | It should work, for one more round trip at each open. But every rename of a directory that is being listed would then wait for a recall, and a reconnection would check every such directory. That change was too wide for the time that was left. |
| Watch the target of `O_PATH` after a second | FUSE shows neither that open nor its close, so every such directory would be watched. |

## Test

`dotdot_uses_old_parent.py`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Directories and names | wrong answer | Another client moves a directory that is open with `O_PATH` or for under 1 s | `..` reaches the old parent | Absolute paths |
