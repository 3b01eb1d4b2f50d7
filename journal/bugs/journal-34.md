# journal-34: calls can fail in an outage of less than 22 s

State: open

The reported case is fixed. The known issue below remains.

## Found by

The tester who read the journal, the documents and the tests for admitted faults.

## Symptom

Within seconds of another outage, after 17 s, or 12 s on an overloaded client. It was reproduced with pauses of 4.5 s and 21 s, a second apart.

## Cause

The mount could only estimate when a system call began. Until a scan of all threads had run, a newly seen call may have been queued in the kernel since the first pause, and was dated back to it.

## Fix

Each mount advances a counter in the BPF map once a second, and remembers when. The program copies that counter into the thread's record at each system call, which gives a start that is at most about a second early and never late. The later of that and the estimate counts.

The cost is four instructions for each system call of the host, and 16 MiB for the map. Reading a clock in the program lost, since it would write the record at every call. Storing a time in place of a counter lost, since mounts can be in different time namespaces.

A mount without BPF still has only the estimate. And a new call still fails early beside one that is still queued after its limit, because it may hold a lock that the old one needs. The known issues have both.

## Test

`TestNewCallIsNotDatedBackToAnEarlierStall` in internal/mount/fusefs, and `second_outage_fails_calls_early.py`.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Outages and slow links | error or delay | One call is still queued in the kernel after 27.5 s of outages; outages follow each other within seconds on a mount without BPF | Newer calls fail early; after 12 s | |
