# builds-1: just after an upgrade, inherited dirty pages count as clean

State: fixed

## Found by

The tester of builds and upgrades. It was never released.

## Symptom

`futimens` was undone by the writeback, `SEEK_DATA` skipped stores, and `stat` gave the old mtime, in 30 to 54 of 300 calls each.

## Cause

The successor is no owner, so `mayHaveDirtyPages` was false until a worker had begun that file's drop.

## Fix

Inherited pages count as possibly dirty until a drop begins. None of 900 calls was wrong.

## Test

`TestInheritedPagesMayBeDirty` failed without the fix. `upgrade_hides_mapped_stores.py` passes.
