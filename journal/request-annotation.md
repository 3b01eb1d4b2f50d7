# Annotating FUSE requests

## Problem

A FUSE request has a thread ID, a uid and a gid. The mount also needs the caller's groups, its path, the `RWF_` flags of a write, and the whole buffer of a transfer that the kernel splits. At 06d6d31 it read `/proc`, the caller's kernel stack and its io_uring submission queues. A queue keeps completed entries and loses pending ones, so each fix added a case and left another: 14 open bugs had such a guess as their cause. [asynchronous-io.md](asynchronous-io.md) has that history.

## Options

| Option | Assessment |
|---|---|
| More cases in the search | The information is not in the queue |
| Refuse io_uring | Node.js with libuv 1.46 has no fallback |
| `fentry` on `fuse_file_read_iter` and `fuse_file_write_iter` | It would see every `iov_iter`, but the test machine refuses it with `EPERM` |
| A program on the tracepoint `fuse_request_send` | Chosen. It runs in the caller. A prototype took 122 to 163 ns |

The prototype found these right on Linux 7.3:

| Datum | Source | Observed |
|---|---|---|
| Flags and start position | The request's `kiocb` | `pwritev2`, io_uring and AIO, with `RWF_APPEND` and split writes |
| Offset −1, total length | `io_kiocb` | An overwritten entry, a vector, a registered file and `IOSQE_ASYNC` |
| Groups and capabilities | `current->cred` | Also for an io_uring personality |
| Path, component, symlink depth | `current->nameidata` | LOOKUP, READLINK and OPEN, also from io_uring |
| Length of `readv`, `writev` and AIO | | Unavailable; it still comes from the caller's memory |

The kernel lets only a program with a GPL-compatible license read its structures. So `internal/mount/annotation/bpf` is `MIT OR GPL-2.0-only`, and nothing else is.

## Decisions

**Records are kept by thread, in a hash map.** The prototype indexed a mapped array by request ID. That needs no system call, but a collision loses an annotation, and Linux 6.12 assigns the ID after the tracepoint. A thread waits for one request at a time, so its record cannot be overwritten. Task storage was rejected because older kernels fail its lookup while a thread on that CPU reads the map. An element is allocated without waiting for memory, so it stays below a page, and long lists go into chunks.

**The key is the thread ID that the mount sees.** The first version used the host's, like the program on `sys_enter`. Two reproductions then showed mounts in a PID namespace of their own, as in a container, which would have lost io_uring.

**One program serves the host.** With one for each mount process, a request's cost would grow with their number. Its name has the object's checksum. In a live upgrade the successor attaches its own [before the mount is suspended](bugs/handoffs-7.md), and between equal builds the records carry over.

**Flags that BTF lacks are measured.** One wrong constant had made the prototype take AIO for io_uring. `LOOKUP_PARENT` and `REQ_F_CUR_POS` are now the one bit in which two calls of the start-up check differ. An `io_kiocb` is recognized by its pointer to a thread of the same process. The check cannot make a 32-bit call, and the registers of arm64 have not been run.

**A skipped run leaves no annotation.** The kernel can skip this program as it does the [other one](bugs/skips-1.md). The record then has an earlier request's ID. An ordinary call falls back to `/proc`, and an io_uring write gets `EOPNOTSUPP`.

**A short attempt ends an io_uring transfer.** Where the kernel loses the offset, the old code answered `EAGAIN` 128 times to force a blocking attempt. `bytes_done` shows a continuation, which now transfers nothing, so the result is the first attempt's count. Only a read at the file position still needs the blocking attempt.

**Without an annotation the mount refuses what it cannot identify.** It still forwards whole paths there. Linux AIO needs no guess unless its `io_submit` has an append flag.

## Beside the guesses

A build compared both at every use, and acted on the guess. It ran the conformance, permission, program, library and `fusefs` suites and 31 reproductions on Linux 7.3. Each process reported its agreements in whole hundreds, so those are lower bounds.

| Datum | Agreed | Differed | Who was right |
|---|--:|--:|---|
| Registers | 297,300 | 400 | The annotation. The guess took a 64-bit caller on a coroutine's stack for undecodable |
| Credentials | 237,600 | 87 | In 4, the annotation: personalities, which the guess refused. In 83 the caller had 65,535 groups or more, for which the annotation gives none, and `/proc` is still used |
| Rest of the path | 187,400 | 870 | The annotation. In those that were read, the guess had the other path of a rename, or another occurrence of the name. Two were [callers-8](bugs/callers-8.md) |
| Interface of a transfer | 73,300 | 0 | |
| Append | 72,900 | 405 | The annotation. Two positioned writes were appended. 403 appends were taken for positioned writes, which had to be at the end of the file |
| Later part of an io_uring write | 23,000 | 120 | The annotation; all were first parts |
| Inner component, against the stack | 20,200 | 0 | |
| Write refused by the guess | | 3 | The annotation; all were positioned writes |

130 requests had no annotation: 111 in a PID namespace, which the new key has fixed, and 19 that tests simulate.

That kernel advances io_uring's offset, so the comparison covers no read. Linux 6.12 loses it with `O_DIRECT`. With that flag added there, five reproductions failed on 06d6d31 and passed with the annotation, and `TestRingFilePosition` and the tests of split transfers passed. Linux 6.18 loses it always. It passed the start-up check, but has run no test of io_uring.

## Result

journal-1, journal-24, queues-2, queues-3, records-1, rings-2, rings-3, rings-4, transfers-5 and transfers-8 are fixed. callers-8 remains without an annotation, and 13-1 is narrower. The three other bugs had ended with the upgrade from the first release.

The annotation alone does not change the speed. Medians of three alternating runs on an idle 32-vCPU EPYC guest with Linux 6.18, with five CPUs for the client and `nelfs bench --job-size 30`:

| | `stat`, depth 8 | Build | Import | Render |
|---|--:|--:|--:|--:|
| 06d6d31 | 383 µs (376–489) | 1.56 s (1.55–1.68) | 1.73 s (1.49–1.96) | 1.05 s (0.89–1.09) |
| Annotation and the check for skips | 431 µs (407–438) | 1.53 s (1.46–1.65) | 2.00 s (1.76–2.06) | 0.98 s (0.97–1.05) |

The ranges overlap, but a loss of a tenth in `stat` and imports is possible. The check for skips is one system call in each later upcall of a path.

## What still guesses

- An empty io_uring read makes no request, so the correction of the file position looks for one in the queue (`MayHaveEmptyRingRead`).
- Kernel stacks still show whether a LOOKUP revalidates a dentry, and what an undecoded call does with a special file.
- The two paths of a rename or link come from the caller's memory, to forward both at once. A wrong guess costs a round trip.
- `isize` keeps the range of an append's offset, because the padding of pages uses its lower bound.
