# volumes-5: A deleted token works before a restored authority has the map

State: fixed

## Found by

The volumes tester.

## Symptom

With one server, or with the others down, a deleted token enrolled a host right after the restore.

## Cause

The first fix of [journal-20](journal-20.md) relied on the map, which no reachable server had.

## Fix

The authority refuses a token whose file was born after its mtime, as `tar` and `cp -a` leave it. So a restore ends valid tokens too, with an error that says so. Refusing joins until another server answers would never end in a cluster with one.

The restore of a disk's snapshot, or a file system without birth times, still depends on the map.

## Test

`TestAuthorityRefusesTheTokensOfAnArchive` in test/deploy, and `deleted_token_joins_after_restore.py`.
