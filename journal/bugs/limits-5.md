# limits-5: A catch-up makes a newly formatted ext4 disk report corruption

State: fixed

## Found by

The limits tester.

## Symptom

With `errors=remount-ro`, the standby's whole disk went read-only at the first file.

## Cause

An ID without an alias went to `open_by_handle_at`, so the standby opened the primary's inode numbers. ext4 reads the inode table without checking its bitmap, and `lazy_itable_init` leaves old bytes there, whose checksum fails.

## Fix

A new replica also salts the upper half of each generation, which is otherwise zero on ext4. So it recognizes another replica's ID without a system call. Skipping the lookup in the copy alone would have missed a removed directory in redo, and a former primary.

A replica that the first release created keeps its IDs, and so still passes on those of another such replica. That matters only until its inode tables are initialized.

## Test

`TestCatchUpOpensNoForeignInodeOnANewDisk` in `internal/mirror/replica`.
