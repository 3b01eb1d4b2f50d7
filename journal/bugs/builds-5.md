# builds-5: another client's stat just after an upgrade pins a mapped file

State: fixed

## Found by

The tester of builds and upgrades. It was never released.

## Symptom

32 of 128 MiB stayed in use after the files were removed.

## Cause

That of [traces-1](traces-1.md).

## Fix

The same.

## Test

The Go test of traces-1. `upgrade_and_stat_keep_deleted_file.py` passes.
