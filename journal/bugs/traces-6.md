# traces-6: a large write whose buffer becomes readable during the call writes data twice

State: open

The reported case is fixed. The known issue below remains.

## Found by

The tester who checked recorded histories.

## Symptom

A 4 MiB `write` from a mapping of a file that grew during the call returned 4 MiB, and wrote 5 or 5.5 MiB, in 13 to 18 of 20 calls.

## Cause

The mount sent the buffer's readable part. The kernel's next request exceeded that part, and so counted as the start of a new write of the whole buffer.

## Fix

A later request of the same system call gets only its share of what was written, and that short count ends the call. Without BPF this misses a readable part that ends exactly with a request.

The first fix also missed that case with BPF if a page fault delayed the next request by 2 s, since the mount had then forgotten the call, and it repeated data of any content. The state now lasts until the call's whole size has been requested, so an idle thread and a handoff keep it.

## Test

`TestSplitWriteFromGrowingBuffer` failed in three of three runs without the fix, and `TestSplitWriteFromGrowingBufferAcrossSlowFault` failed with the first fix. `growing_buffer_repeats_large_write.py` passes.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Large reads and writes | wrong answer | Without BPF, the buffer of a write above 1 MiB changes or grows during the call | The write can be split or repeat data; an append gives `EOPNOTSUPP` | Write a private copy |
