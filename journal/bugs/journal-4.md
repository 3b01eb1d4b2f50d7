# journal-4: A rolled-back disk is served as current

State: open

## Found by

A review of the journal. The storage tester reproduced it.

## Symptom

A disk that was restored to an older image serves its older data until a client connects that has seen more. On a mirrored volume this needs a standby that is out of sync, and a loss of less than the last second.

## Cause

Only something outside the disk can know that it was once further on. That is a client, the standby, or the floor in etcd, which is written once a second.

## Attempts

No code was tried. An unmirrored volume without a surviving client has no such witness: its restored disk equals, bit for bit, one that lost power at that time.

For a mirrored volume that is alone, the primary could write the floor before it acknowledges each flush. That puts a Raft commit into every mutation, loads the etcd that all failovers need, and stops the volume while etcd is down, which the manual promises not to do. Waiting only while etcd answers would narrow the window at the first two costs; that is left to try.

## Test

`restored_disk_serves_old_data.py` in test/reproductions.
