# records-3: a page fault fails only after 37 s if the owner is in a one-way partition

State: open

## Found by

The tester who recorded histories.

## Symptom

The owner of a dirty page stopped receiving, and went on sending. A fault on another mount gave `SIGBUS` after 37 s, where `read` fails after 24 s.

## Cause

From reading: the server hears the owner for 12 s, and then waits 24 s. The first READ ends at its own limit, and the kernel repeats it for the same fault.

## Attempts

None yet: there was no time.

## Test

`page_fault_waits_twice_for_owner.py`, as an expected failure.
