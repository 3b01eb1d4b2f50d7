# traces-7: a write that times out after it was applied leaves its descriptor usable

State: fixed

## Found by

The tester who checked recorded histories, by reading the code.

## Symptom

`write` or `copy_file_range` gave `ETIMEDOUT` although its bytes were in the file, and the descriptor's next `write`, `fsync` and `close` succeeded instead of giving `EIO`. A repeated append would land twice.

## Cause

A descriptor failed only if its write got no reply. Three waits can also time out after a reply or a change: the server's for other clients' pages (`finishRecalls`), the mount's for its overdue recalls (`recallBarrier`), and the flush at the end of a copy.

## Fix

`Writer.Write` fails the descriptor if a reply has both `ETIMEDOUT` and a count, and `recallBarrier` does so if a write or copy has both an error and a count. The protocol is unchanged.

Failing it after every `ETIMEDOUT` would also end the descriptors whose writes have only waited for an unreachable page owner, and are known not to be applied.

## Test

`TestWriterFailsAfterAppliedWriteTimesOut` in internal/mount/client, with a simulated server, and `TestHandleFailsAfterWriteTimesOutBehindOverdueRecall` in internal/mount/fusefs, on a real mount whose timeout is injected. There is no script: an attempt to use up the server's deadline with a paused page owner and two paused readers did not reach that wait.
