# records-3: a page fault fails only after 37 s if the owner is in a one-way partition

State: fixed

## Found by

The tester who recorded histories.

## Symptom

The owner of a dirty page stopped receiving, and went on sending. A fault on another mount gave `SIGBUS` after 37 s, where `read` fails after 24 s.

## Cause

The server hears the owner for 12 s, and then waits 24 s, so the first READ ends at its own limit. The mount failed one repetition of such a READ at once, which is what `sendfile` makes. `filemap_fault` reads the page again after each retry of the fault, and that READ waited for the rest.

## Fix

After such a timeout, the file's page reads fail at once until each failed thread has entered another system call or exited, for at most 2 s. Threads that were waiting for the locked page join them in the first 200 ms ([mounts-1](mounts-1.md)); a later one waits again. Without BPF the limit is 200 ms. The script's fault fails after 24.0 s.

## Test

`TestPageFaultWaitsForAnotherClientOnce` failed without the fix. `page_fault_waits_twice_for_owner.py` passes.
