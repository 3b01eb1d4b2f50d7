# realwork-3: on a full volume, mold exits with 0 and leaves zeros

State: open

Fixed for space that calls through nelfs take, and for quotas. Open for other users of the server's disk, and for pages that were read without a reservation.

## Found by

The real-work tester.

## Symptom

A link through a shared mapping succeeded with 4 MiB free, and 5,122 of 6,146 pages of its output were wrong. After a first fix, 10 of 12 concurrent links of 100 MiB into 260 MiB exited with 0 and were corrupt.

## Cause

A store reserves no space, and the writeback failed after the linker had closed its descriptor.

## Attempts

The server now reserves space for the holes that an owner reads; [mapped-space.md](../mapped-space.md) has the design and the options that lost.

On a full volume, a load from a hole gives `SIGBUS` too if the process has a writable shared mapping of the file, also for root (mapping-3). Under a quota, the fault needs room in it and the writeback is exempt ([quotas.md](../quotas.md)); `TestQuotaLosesNoAcceptedStore` tests that on a kernel that has quotas.

## Test

`TestStoreToHoleFaultsOnAFullDisk`, and `mappedspace_test.go` in test/fault. All of the latter but `TestLoadedHolesKeepNoSpace` fail with the servers and mounts of 06d6d31, as do `other_file_takes_space_of_stores.py` and `concurrent_linkers_succeed_on_full_disk.py`. `local_writer_takes_space_of_stores.py` is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Shared mappings | lost data | Between a store to a hole and its writeback, a program on the server or another volume's standby fills the disk | The store is lost; only `msync`, `fsync` and `close` report it | `fallocate` first |
| Shared mappings | lost data | On a full volume, a process stores to reflinked blocks, or to a hole that a process without a writable mapping has just read, or through a mount of the second release | The store is lost; only `msync`, `fsync` and `close` report it | `fallocate` first; upgrade the mount |
| Shared mappings | lost data | A server restarts while workstations that stay silent for 10 s have mapped files whose holes exceed three quarters of the free space, and others fill the rest | Some of those stores are lost; only `msync`, `fsync` and `close` report it | `fallocate` first |
