# limits-9: msync of many scattered pages times out and discards them

State: fixed

## Found by

The limits tester.

## Symptom

`msync` of 50,000 pages that were not adjacent gave EIO after 26 s, and 31,433 stores were lost.

## Cause

The kernel sends every extent at once. Each one's timeout began on arrival, and the first timeout failed all later ones.

## Fix

The writeback queue of mount-3 sends eight writes of a file at a time, and repeats one that times out. Each extent is still a mutation with its own flush: the script took 157 s on a loaded host, and the mount grew to 1.2 GiB.

## Test

`TestWritebackOfScatteredPagesOutlastsCallTimeout` fails without the limit and the repetition.
