# limits-5: A catch-up makes a newly formatted ext4 disk report corruption

State: open

## Found by

The limits tester.

## Symptom

With `errors=remount-ro`, the standby's whole disk goes read-only at the first file. Otherwise ext4 records errors, which force an fsck. Formatting with `-E lazy_itable_init=0` avoids it.

## Cause

An ID without an alias goes to `open_by_handle_at`, so the standby opens the primary's inode numbers. ext4 reads the inode table without checking its bitmap, and `lazy_itable_init` leaves old bytes there, whose checksum fails.

## Attempts

A fix was drafted, and there was no time to test it. A new replica would also salt the upper half of each generation, which is zero on ext4, and so recognize another replica's ID without a system call. The first release set the top bit of every replica ID, which tells the replicas that must keep their 32-bit salt. Skipping the lookup in the copy alone would miss a removed directory in redo, and a former primary.

## Test

The script `standby_raises_ext4_errors.py`.
