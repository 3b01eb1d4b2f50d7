# caches-1: a refresh for another client's truncation discards a later store

State: fixed

## Found by

The tester of caches.

## Symptom

After one client's truncation had returned, another extended the file, stored to its mapping and called `fsync`. 20 of 575 such stores were lost, beside `sendfile` on the storing client.

## Cause

The refresh's lookup was still in `truncate_pagecache`, behind a locked page, after its timeout or after the early acknowledgment of [mapping-13](mapping-13.md). The mount's own write raised `i_size` meanwhile, and the rest of that step discarded the new dirty page.

## Fix

Until that step has ended, no confirmation changes the size, and the mount's own writes, allocations and truncations of that file wait. None of 681 stores was lost.

A reviewer then lost a store through `fchmod`, whose reply also raises `i_size`. Each SETATTR and LINK reply now waits too.

At first only a truncation failed after 25 s; the other calls went on as if the step had ended. Each now gives `ETIMEDOUT`, so that the kernel does not raise `i_size`. The server has made the change by then, so a write counts as one with an unknown outcome, and a refresh follows.

Cost: those calls wait for the READ that has the page locked.

## Test

`TestExtensionWaitsUntilRefreshHasDiscardedPages` failed for `pwrite` and `fchmod` without the fix, and `TestExtensionFailsIfRefreshStaysBlocked` without the error. `truncation_refresh_discards_later_store.py` passes.
