# Changes made directly on the server

## The problem

The server remembers the IDs of directories and the names of large ones. After `mv shot shot.old; mkdir shot` in the
export, it kept reporting the old ID for `shot`, so clients read and created in `shot.old`. Nothing reported it.

## Options

| Option | Result |
|---|---|
| Check only the last remembered directory with one `statx` | Not built. It misses `mv shot old; ln -s old shot`, after which the same last directory is reached through a symlink. |
| Check every component with `statx` | Not built. It is exact, but costs a system call for each component of every path call, and names no writer. |
| inotify | Not built. It needs a watch for each directory, and reports no process. |
| fanotify, read in the background | Not built. A call that starts after `mv` has returned could still see the old tree. |
| fanotify, drained before each use of a cache | Chosen. One `poll` for each path call with more than one component. |

The kernel queues an event before the system call returns, so a drained queue covers every change that a client can know
of. The caches are labelled with one generation number, which any foreign change inside the export advances. A finer
invalidation would only speed up a practice that `nelfs status` tells the administrator to stop.

fanotify cannot leave out the listener's own changes, so each of the server's mutations also queues events. Volumes on one
file system therefore share a group. An overflow of the queue, and a directory that can no longer be opened, count as a
change. Without fanotify every call counts as one, so the answers stay right.
