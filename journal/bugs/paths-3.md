# paths-3: two differences of a read into a partly inaccessible buffer

State: open

## Found by

A tester of the annotation, with random transfers that were compared with ext4. 06d6d31 gives the same results.

## Symptom

The buffer's first page is writable, and its second is not.

- A read at the end of the file gives `EFAULT`, where ext4 returns 0.
- An io_uring read at offset −1 with `IOSQE_ASYNC` returns the first page's count, as on ext4, but leaves the file position unchanged. The next read repeats those bytes.

## Cause

Not confirmed. Both are probably the kernel's: `fuse_direct_io` returns the error of pinning the buffer if the reply has no data, and io_uring stores no position after an attempt that fails.

## Test

`read_with_unmapped_tail_differs.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Small differences | wrong answer | The end of a read's buffer is inaccessible | `EFAULT` at the end of the file; an io_uring read at offset −1 can leave the position unchanged | Pass the buffer's true size |
