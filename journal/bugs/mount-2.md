# mount-2: `copy_file_range` discards mapped stores to other bytes

State: fixed

## Found by

The mount tester, and independently the real-work tester.

## Symptom

A counter in a mapped header ended at 939 of 2,883 while another process copied to the bytes after it.

## Cause

After the reply, `__fuse_copy_file_range` truncates every page that the copied range touches, without writeback.

## Fix

If the target is open `O_RDWR` on this mount, and either has pages or shares a page between the range and other bytes, the mount answers `EOPNOTSUPP`. The kernel then copies with `splice` and ordinary writes, which write those pages back first. The check is repeated after the copy, in case the file was opened or mapped meanwhile.

Such a copy goes through the source's page cache in smaller writes; its speed was not measured. Making faults wait until the copy has returned would deadlock, since the truncation waits for their locked pages. A store can still be discarded if an open, an `mmap` and a first fault all complete between the reply and the kernel's truncation.

## Test

`TestCopyKeepsStoresBesideItsRange` failed without the fix.
