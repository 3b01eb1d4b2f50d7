#!/bin/bash
# reproduction: bug=13-15 set=6.12 expected=pass
# A LOOKUP that fails with ETIMEDOUT makes fuse_dentry_revalidate invalidate the dentry, which detaches the mounts below it.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster
mkdir -p "$mount0/show/job/scratch"
timeout 10 mount -t tmpfs scratch "$mount0/show/job/scratch"
touch "$mount0/show/job/scratch/marker"
kill -STOP "$(cat "$cluster_directory/server0/pid")"
timeout 40 stat "$mount0/show" 2>&1 | sed 's/.*: /stat during the outage: /'
kill -CONT "$(cat "$cluster_directory/server0/pid")"
sleep 3
detached_count=1
[ -e "$mount0/show/job/scratch/marker" ] && detached_count=0
timeout 10 umount "$mount0/show/job/scratch" 2>/dev/null
echo "mounts detached by the outage: $detached_count of 1"
[ "$detached_count" = 0 ]
