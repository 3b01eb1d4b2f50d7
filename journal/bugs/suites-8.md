# suites-8: the partition tests missed their injected bug

State: fixed

## Found by

`make test-injected-bugs`: no test failed with "a writer is given up after 8 s", in 5 of 6 runs.

## Symptom

With that bug the server aborted the writer's replay, and both tests passed.

## Cause

They noticed an abort only through its lost writes. The next primary often has every acknowledged write, and the writer then continues without an error.

## Fix

They also require that the next primary has logged no abort.

## Test

`TestPartitionKeepsALiveClientsWrites` and `TestPartitionKeepsWritesThatARestartHasLost` in `test/mirror`.
