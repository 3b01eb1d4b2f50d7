# operator-9: coordinator set mixes two etcd clusters

State: fixed

## Found by

The operator tester.

## Symptom

After all coordinators had been replaced, the former ones kept their etcd. When one was listed again, servers used either cluster, and a stale replica served.

## Cause

Nothing compared etcd's cluster IDs.

## Fix

Members tell each other their cluster ID. One erases its data if a majority of the coordinators votes in another cluster, and then joins anew if it is listed. After a map has left it out, it serves no client until it has compared itself again.

Refusing a disjoint set lost: the first release allows it, and a change to an external etcd and back has the same effect. A counter in the map lost, because it would not repair clusters that are split already.

## Test

`TestFormerEtcdIsNotMixedWithTheCurrent` in internal/mirror/coordinator.
