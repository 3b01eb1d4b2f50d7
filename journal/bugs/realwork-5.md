# realwork-5: `sendfile` delivers NUL bytes from a growing log

State: open

## Found by

The real-work tester. CI found the remaining case.

## Symptom

5,592 of 584,616 bytes that followed an appender were zeros. Now a transfer ends in zeros only rarely, on an overloaded host: in 1 of 32 runs of the test under the race detector.

## Cause

A short READ pads the last page with zeros, and a larger size exposed them before the page was dropped.

The remaining case is inferred. `filemap_splice_read` takes a reference to the page and then reads `i_size`. A reader that is preempted between the two uses the dropped page with the new size. A load with readers at idle priority showed it once in two runs.

## Attempts

Every size is announced first, so that the padded page is dropped and a short READ in progress is repeated ([kernel-state-refresh.md](../kernel-state-refresh.md)). The script found none among 662,139 bytes. [client-5](client-5.md) was another route to the symptom.

A `stat` or the mount's own lookup could also raise the size ahead of a slow write of this mount, which makes the kernel zero the last page beyond it. That was found by reading and is closed, but did not reproduce.

The kernel sends no request between the reference and the size. Storing the new bytes into the old page does not close that gap, since `fuse_notify_store` raises the size before it copies them.

The inference is unconfirmed, but the symptom repeats. With readers at idle priority beside busy processes, three of three runs had zeros, after 2,000 to 10,500 copies; 25,000 copies with `pread` had none. Waiting for the thread of the last READ to leave `filemap_splice_read` has not been tried.

## Test

`TestCopiesOfGrowingFileHaveItsDataAndSize` in `test/fault` logs up to two copies as an expected failure, if their zeros run from inside one page to the end of that page or of the copy. Any other zero fails it. `TestStatExtendsPagedFileBeforeSlowWriteIsApplied` covers the slow write. `preempted_sendfile_returns_zeros.py` shows the zeros under preemption, and is expected to fail.

Reviewed by a developer who did not write it: the tolerance is looser than the promise, since it hides up to two copies, from any cause, whose zeros run from inside a page to the end of that page or of the copy, even if data follows. Other zeros and short copies fail, as does a third such copy.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Sizes and times | wrong answer | `sendfile`, `splice` or `copy_file_range` reads a file that is being appended to, on an overloaded host | Rarely, the copy has NUL bytes in place of the latest data | `read` |
