# mapping-13: truncating a mapped file deadlocks for 2 s with `sendfile` on another mount

State: fixed

## Found by

The mapping tester.

## Symptom

One client truncated, extended and stored to a mapped file, and another called `sendfile`. Both blocked for 2 to 4 s again and again. No wrong data was seen.

## Cause

The reader's READ keeps its page locked while it waits for the owner's writeback. The owner writes nothing back during its truncation, which waits for the reader's refresh, and lowering the size needs that page.

## Fix

The kernel sets `i_size` before it waits for a page. The mount acknowledges the recall once the stack of its lookup shows `truncate_pagecache`. It raises no size until that has ended, since it would discard later stores ([caches-1](caches-1.md)). The longest round fell from 2.5 s to 0.1 s, and to 0.7 s with `O_TRUNC`.

A kernel without stack traces still waits for the 2 s. Not waiting for such a client's refresh lost: its kernel could show the old size after the truncation had returned.

## Test

`TestRefreshDoesNotWaitForLockedPage` failed without the fix. `truncation_deadlocks_with_mapped_reader.py` passes.
