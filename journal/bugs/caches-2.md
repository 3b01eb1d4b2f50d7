# caches-2: a stat of a mapped file opens it on the owner's client

State: open

Fixed if the mount finds a descriptor of the file. Open otherwise, and for a watch that was added through a descriptor.

## Found by

The tester of caches, in the fix of [realwork-4](realwork-4.md).

## Symptom

A `stat` sent `SIGIO` to a program with a write lease on the file, and gave the file's watchers `IN_OPEN` and `IN_CLOSE_NOWRITE`.

## Cause

The owner opens the file to write its pages back without dropping them.

## Attempts

If `/proc/locks` shows a lease, or a watch has looked the file up, the mount closes a duplicate of a program's descriptor instead. It searches the threads that have opened the file or read its pages. A `close` waits for that duplicate, which would otherwise delay the last close and give a false `ETXTBSY` or lock conflict.

Without a descriptor, a watched file is still opened, and a leased one shows the old mtime. A lease that is taken between the check and the open is still broken.

| Option | Why it lost |
|---|---|
| Drop the pages of a watched file | Each drop can lose the data of [mount-1](mount-1.md)'s reads |
| `syncfs` on the mount | It writes back every file's pages, and waits for none |
| A descriptor from a fanotify permission event, which causes no events | It needs a permission listener on each volume |

## Test

`TestMappings/StatGivesWatchNoEvent` and `StatKeepsLeaseOfMappedFile` failed without the duplicate. `stat_breaks_lease_of_mapped_file.py` passes, and `stat_opens_watched_file_without_descriptor.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | wrong answer | `stat` of a file that is mapped through `O_RDWR` by a program that has closed its descriptor, or that is watched through `/proc/self/fd` | Watches of that file on the mapping's client get a false `IN_OPEN` and `IN_CLOSE_NOWRITE` | Watch its directory |
