# journal-47: under `nelfs run`, a bad pointer raises SIGSEGV

State: open

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

A local disk gives EFAULT. A full descriptor table can give ENOENT for EMFILE.

## Cause

The library reads the path in the process.

## Attempts

EMFILE is fixed: before it reports a failed walk, the library checks that a descriptor is free.

EFAULT needs a system call that tests the pointer before every path call of every program, also outside the volumes, where the library now makes none. These were considered, and none was built:

| Test | Drawback |
|---|---|
| `madvise(MADV_POPULATE_READ)`, `process_vm_readv` | They take `mmap_lock`, so every path call would wait behind an `mmap` on a paused server. |
| `rt_sigprocmask` with an invalid operation; `futex` | They read whole words around the string, so memory checkers would report errors in correct programs. |
| A SIGSEGV handler | The program owns that signal. |

## Test

`bad_pointer_raises_sigsegv.py`, which is expected to fail. `TestUnusualProcessStatesGiveLocalResults` in test/preload covers EMFILE.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Small differences | error or delay | `nelfs run` | A bad pointer raises `SIGSEGV` | The plain mount |
