# The interposition library

**Problem.** With whole-path forwarding a depth-8 `stat` is one round trip but nine upcalls: 874 µs, of which the round
trip is about 300. A mutation needs two round trips, because the kernel looks its names up first.

**Gain by itself** (same commit and run, medians of three; 32 vCPUs, Linux 6.18, C caller, depth 8):

| | Mount | Library |
|---|---|---|
| `stat` | 874 µs | 405 µs |
| Failed `open` | 810 µs | 401 µs |
| `open` and `close` | 853 µs | 818 µs |
| `stat`, 32 threads | 8,200/s | 14,900/s |

Successful opens gain nothing: see below. The mutations' saved round trip is asserted by `TestRoundTripCounts`, and was not timed.

## The upcall: getxattr, not ioctl

The prototypes preferred an ioctl. That needs a descriptor, which a program can see in `/proc/self/fd`, close, or find in
the number that it expected from `open`. `getxattr` needs none and costs the same. It also lets the kernel resolve and
attest the starting directory, so the library tracks no working directory, and `chroot`, `fork` and a wrong
`NELFS_VOLUMES` cannot give a wrong answer. Its price is the 255-byte name. Reading longer paths from the caller's memory
would lift that, and bring back the deadlock cases of forwarding; they go through the mount instead.

Who checks for covering mounts? The library cannot keep `mountinfo` open, and `listmount` needs Linux 6.8. The mount must
check anyway, since any program can make the upcall. It polls one `mountinfo` descriptor per upcall and reads two
namespace links, and refuses the whole volume rather than comparing paths. On a machine that mounted and unmounted many
times a second, rereading the table under that lock took 34% of the mount's CPU; without such churn it does not show.

## Opens

A descriptor must come from the kernel, whose walk sends one LOOKUP per component. Rejected, all by reasoning:

- The mount keeps `O_PATH` descriptors and passes them over a socket: pins the mount, and needs a descriptor in the library.
- A reserved name that jumps to the file: the `/proc/self/fd` link is wrong.
- Short entry timeouts on directories: other callers would skip the server.

So a successful open keeps its upcalls, and gains one. The ticket spares each of them the read of the path.

## Mutations

1. *The upcall executes the mutation.* One upcall and one round trip, but it bypasses read-only bind mounts, Landlock and
   other security modules, sends no inotify event, and leaves `/proc/self/fd` links on the old name. Not built.
2. *Execute, then replay the system call from the reply.* Repairs the links and events, but the effect precedes the
   kernel's refusal (`EMFILE`, a security module). Not built.
3. *Predict the lookups, and send the whole path with the kernel's own request.* Chosen.

The first draft of 3 had no upcall, only a marker in a register. The mount then had to guess which component its first
LOOKUP was, and behind a local symlink a wrong guess is a wrong `ENOENT`. The upcall gives the base exactly.

What the tests and the review found:

- The server answers `ENOTDIR`, not "symlink", when a mutation's parent has become a symlink. The differential test found
  it in seconds; it now restarts the walk.
- A predicted create that opened an existing file would skip the kernel's `ETXTBSY` and truncate a running program. It is
  sent with `O_EXCL`.
- The mount remembers one name per file, so a predicted absence could unhash another name of a hard link. Directories
  where that can happen get no predicted absence.
- A ticket alone would reveal which names exist in a private directory, so the remembered mode must permit the search.

Removing the mount table check, or the restoration of the whole path, makes `test/preload` fail.

## Opens that keep succeeding

The upcall saves a failed open *n* − 1 upcalls and costs a successful one 1, so `open` + `close` took
1,067 µs with the library and 874 without (in a later run, 927 and 932). It is now left out after 8
successes in a row, and the two take 486 and 509 µs. Compilers and importers fail often enough to keep it.

Not built: answering the `fstat` inside `opendir` from the open's reply. It is one of the four round trips of a directory
in `git status`, but it carries no ticket, so a signal handler's `stat` could take the answer.

## Start-up

etcd and Prometheus took the binary from 15 to 43 MB, and `nelfs run true` from 8.2 to 28.7 ms, nearly all in package
initialization. Go initializes the first package in path order whose imports are ready, so a package with few imports runs
before everything that needs `net`. internal/launch executes the command from its `init`: 10.5 ms. A second executable
would be faster still, but `nelfs run` would have to start it.
