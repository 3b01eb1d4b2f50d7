# handoffs-7: an upgrade to a build with the annotation shortens an io_uring write

State: fixed

## Found by

The scripts of [transfers-2](transfers-2.md) and [handoffs-1](handoffs-1.md). It was never released.

## Symptom

An io_uring write of 8 MiB that spanned `nelfs upgrade` from 06d6d31 returned a short, true count.

## Cause

The successor attached the BPF program after the predecessor had suspended the mount. The requests that were parked by then had no annotation, so the successor refused them. Any other mount of the same build hides this, since the host's mounts share the program.

## Fix

The successor probes the kernel, which attaches the program, before it lets the predecessor suspend the mount. A request that is sent before that, and that the predecessor has still not begun to handle at the suspension, remains without an annotation. It gets `EOPNOTSUPP`.

## Test

With no other mount of the build on the host, `upgrade_misplaces_io_uring_overwrite.py` failed in 4 of 4 runs before the fix, and passed in 6 of 6 with it. `upgrade_repeats_large_write.py` failed in 2 of 2, and passed in 2 of 2.
