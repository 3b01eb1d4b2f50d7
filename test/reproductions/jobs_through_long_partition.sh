#!/bin/bash
# reproduction: bug=outage-1 set=long expected=pass
# Runs the three *_through_outage.sh scripts at once, each in its own network namespace, through a partition of 10 minutes.
set -u
OUTER_NETWORK_NAMESPACE=$(readlink /proc/self/ns/net)
export OUTER_NETWORK_NAMESPACE OUTAGE=partition OUTAGE_SECONDS=${OUTAGE_SECONDS:-600}
pids=() failure_count=0
for job in compute search_path render; do
    unshare --net bash -c 'ip link set lo up && exec bash "$@"' - "$(dirname "$0")/${job}_through_outage.sh" "${1:?usage: $0 NELFS_BINARY}" &
    pids+=($!)
done
for pid in "${pids[@]}"; do
    wait "$pid" || failure_count=$((failure_count + 1))
done
echo "failure_count=$failure_count"
((failure_count == 0))
