# git spins after its mount's client is killed

**Problem.** In a fault run, `git pack-objects` under `nelfs run` used a whole CPU for 4 minutes, from about the moment
at which its mount's client was killed. The first suspect was libnelfs.so, which wraps `opendir`.

**Reproduction.** Six loops of `git gc` and two of `make -B`, half of each under `nelfs run`, and a SIGKILL of the client
after 0.2 to 0.9 s. Every process that was still there a second later was inspected with strace. In 30 rounds:

| Spinning process | Without the library | With it |
|---|--:|--:|
| `git pack-objects` | 12 | 4 |
| `git reflog expire` | 10 | 10 |
| `make`, `cc` | 0 | 0 |

All 36 repeated the same two calls:

    getdents64(6<.../.git/logs/refs/heads/d5>, ..., 32768) = -1 ENOTCONN
    write(2, "warning: error reading directory '.git/logs/refs/heads/d5/': Transport endpoint is not connected\n", 97)

**Cause: git 2.39.** When `readdir` fails, `dir_iterator_advance` in its `dir-iterator.c` prints a warning and, without
`DIR_ITERATOR_PEDANTIC`, calls `readdir` again. Both commands walk the reflogs with it. The loop needs neither nelfs nor
FUSE. On a local disk, this printed 2,918 warnings in the second before its timeout:

    strace -o /dev/null -P $PWD/.git/logs -e inject=getdents64:error=EIO git reflog expire --all

The fault run agrees: the process that captured git's standard error had used 101 s of CPU, and the other build worker none.
An earlier build that hung for 170 s left no such evidence, so that it had the same cause is a guess.

**Not changed.** After the client's death the kernel alone answers `ENOTCONN`, for as long as the descriptor is open.
The library could report the end of the directory at the second failure. git would then finish `gc` without some
reflogs and could prune the objects that they keep, so the loop is the safer result. A job needs a timeout of its own.
