# readers-3: after a restart, stores to holes can have no reservation

State: fixed

## Found by

The tester of caches, export rules and hard mounts.

## Symptom

With 80 MiB free, one workstation has 8 MiB of stores to a sparse file, and another has one store to a smaller one. After a restart of the server an allocation takes the space, and 6 MiB of the stores are lost.

[realwork-3](realwork-3.md) lists this only for a silent workstation whose stores need over three quarters of the free space. Neither is necessary. Six programs that stored at random and two that filled the volume, with healthy mounts and one power loss in each round, lost 1,155 of 47,625 stores in 20 rounds on ext4, and 256 of 30,688 in 11 rounds on XFS. Without the power loss they lost none of 84,239.

## Cause

`reservation.Account.Inherit` gives its budget, three quarters of the free space, to the smallest files first, so the others get no entry. `Reclaim` recalls only files with an entry. An allocation therefore races with the writeback that follows their owners' reconnection.

## Fix

Each owner's file has all its holes reserved until the first shortage, which recalls all of them. Only owners that stay silent for 10 s share three quarters of the space that was free at the start. Taking those three quarters of the space at the shortage cut a reservation that had fitted, which `TestStoresKeepTheirSpaceThroughARestart` found.

## Test

`restart_gives_space_of_stores_to_sparse_file.py`.
