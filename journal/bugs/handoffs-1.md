# handoffs-1: an upgrade during a write above 1 MiB repeats or shifts its data

State: fixed

## Found by

The tester of clients and in-place upgrades. It was never released.

## Symptom

An 8 MiB `write` of a 32-bit program or a coroutine returned its full count, but had appended twice or shifted its data, in about half of the upgrades. An io_uring append was whole but returned 1 MiB.

## Cause

These callers have no decoded registers, so only the system call ID links their requests. The handoff had no IDs, so the successor discarded the imported state, took a later request for the first, and sent the whole buffer again.

The first release sends such callers' requests one by one and exports nothing for them, with the same result.

## Fix

The handoff carries the ID ([handoffs-3](handoffs-3.md)). After a change of the BPF program that is invalid, so the import then reads the ID of each thread whose split write has no registers.

The first write on a handle from the first release is sent request by request, as that release did, unless it is a `write` that the release would have tracked. A comparison with the buffer cannot replace this, since a buffer of zeros starts with each of its parts.

Cost: that one write is not atomic. An io_uring worker, or a thread without BPF, shows no end of a call, so its writes on that descriptor stay split until one ends with a partial request or starts at another offset.

## Test

`TestSplitWriteOf32BitProgramAcrossHandoffs` fails without either part. `upgrade_repeats_large_write.py` passes.
