# readers-2: a read-only host changes a file through a shared mapping

State: fixed

## Found by

The tester of caches, export rules and hard mounts.

## Symptom

A program has a file open with `O_RDWR` when `nelfs export set` makes its host read-only. Its `pwrite` gives `EROFS`. But it can map the file afterwards, store and `msync`, any number of times, and other hosts read those bytes.

## Cause

`coherence.Manager.CheckWriter` permits an owner's writeback whatever the error, since the fault was checked. The fault is a read, which a read-only host may make, and `grantPageOwnership` looks only at the handle's access, not at `User.IsReadOnly`.

## Fix

A read-only host's writeback always gets `EROFS`, as the guide says.

## Test

`read_only_host_stores_through_mapping.py`.
