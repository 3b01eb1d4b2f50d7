# What a uid does not say about a caller

A FUSE request has a uid and a gid, and `SO_PEERCRED` has the same. Four holes came from taking those for the whole identity.

## Local sockets

An abstract socket is visible in the whole network namespace, so uid 0 of a container could run `upgrade`.

| Option | Result |
|---|---|
| A socket file under `/run` | A running mount of the first release hands its abstract socket to its successor, and uid 0 without capabilities owns the file too. Not built. |
| The client sends a descriptor that only a privileged process can get | Commands of the first release send none. Not built. |
| Inspect the peer's capabilities and namespaces | Chosen. |

The peer's process ID can be reused. `SO_PEERPIDFD` needs Linux 6.5, so the mount instead checks with `pidfd_getfd` that the process that it inspected is connected to the socket.

Any user can still bind a control socket's name first. The mount then takes the next index, and its predecessor's session ends with its lease and not at once.

## Capabilities of uid 0

Squashing such a caller would give its new files the wrong owner, and a container's root usually has some capabilities. So the client sends the five file capabilities that the caller lacks, and the server's thread drops them. The log and handles need them too. A new field would have changed the log format, which a standby of the first release must read. That release ignores the groups of uid 0, so the mask follows the impossible group -1.

`CAP_SYS_ADMIN` is left out. The client's kernel checks it, and overlayfs reads `trusted.` attributes with its mounter's credentials on the thread of a container's root.

## io_uring

A worker's `/proc` status shows the groups from its creation, while each request borrows the submitter's credentials, which nothing shows. The worker's name has the submitter's thread ID, so the mount reads that thread's current groups, and refuses a user's request if that thread's uid or gid no longer match.

A registered personality's groups are in no file that the mount can match to a request. So the mount refuses a path request while a queue of the process contains a path operation with a personality. If the program has reused that entry, or has not mapped the queue, the request gets the submitter's groups, which that process has anyway.

## Watches

`inotify_find_inode` and `fanotify_find_path` call `path_permission`, for which `fuse_permission` sends no request without `default_permissions`. With that option the client's kernel would decide every call from its own copy of the mode, after a GETATTR for each component. So the mount checks at the lookups of those two calls. The caller's kernel stack identifies them in a 32-bit program, and shows the last component after a symlink outside the volume: all others are looked up in `link_path_walk`.

A watch on a volume's root, `.`, `..` or a descriptor makes no lookup. FUSE has no `d_weak_revalidate`, and `inotify_add_watch` calls no other method of the file system. Only fanotify with file IDs sends a STATFS.

| Option | Result |
|---|---|
| Refuse `O_PATH` on unreadable directories | Would break programs that walk paths by descriptor. |
| Refuse `O_PATH`, `open_tree` and bind mounts on directories that the caller can neither read nor search | Built. It protects mode 0700, but not 0711 or a volume's root. |
| Find new watches in `fdinfo`, and remove them | A program that adds its watch in a loop still gets events. |
| A BPF LSM program on `path_notify` | Not built; see below. |
| A `BPF_MODIFY_RETURN` program on `security_path_notify` | `check_attach_modify_return` needs no license. But the program may not read the `struct path` or wait for the server. With a second program that recognizes the mount, it could refuse every watch that makes no lookup, so also `inotifywait .` in one's own directory. Not built. The development kernel refused to load even an empty one, with `EPERM`. |

## What needs a GPL-compatible BPF program

The kernel loads an LSM program, and lets any program read kernel structures, only if it declares a GPL-compatible license (`bpf_lsm_verify_prog`, `check_ptr_to_btf_access`). The project has chosen no license, so the mount has no such program. Neither design was tried.

- `path_notify` runs for every watch, and Debian's kernels enable the BPF LSM. The hook cannot sleep, so it cannot ask the server. It could permit what the mount has approved at a lookup of the same thread, and otherwise apply the mode that the kernel last saw. A hook takes at most 38 programs, so all mounts of a host would share one.
- A task iterator can read `task->cred`, which is the personality during its request. That would give the exact groups and capabilities of every io_uring request.
