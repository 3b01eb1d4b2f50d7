# traces-3: if the network drops only large packets, calls fail after 31 to 34 s

State: fixed

## Found by

The tester who checked recorded histories. It was never released.

## Symptom

After an MTU mismatch, reads and writes of 100 kB gave `ETIMEDOUT` later than 30 s.

## Cause

The call was lost on a secondary connection while the main one still carried progress reports. The client needs nine of those to find that out, and each postponed the call's timeout.

## Fix

After two reports without a heartbeat, the call's timeout runs. A late heartbeat gives that time back. If the call is lost instead, only later progress counts again. The script's calls now fail after 26.9 s.

Taking the credit back once the call is found lost does not work: pings have extended a mutation's deadline by then, and the call must outlast that.

## Test

`TestCallThatIsLostOnASecondaryFailsInTime` and `TestLateHeartbeatsCostNoCredit` in internal/mount/client, and `mtu_black_hole_exceeds_timeout.py`.
