#!/bin/bash
# reproduction: bug=13-16 set=6.12 expected=pass
# Before Linux 6.18 the mount evicts a deleted file by invalidating its last name only. A dentry from before another
# client's rename keeps the inode, its hold and its space on the server. Run it through scripts/with-kernel.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster
for name in plain frame.tmp; do
    head -c 4M /dev/zero >"$mount1/$name"
    stat "$mount0/$name" >/dev/null
done
mv "$mount1/frame.tmp" "$mount1/frame"
stat "$mount0/frame" >/dev/null
rm "$mount1/plain" "$mount1/frame"
sleep 45
orphan_count=$(find "$cluster_directory/server0/disk/state/orphans" -mindepth 1 -maxdepth 1 | wc -l)
echo "deleted, closed files that still use space on the server after 45 s: $orphan_count of 2"
[ "$orphan_count" = 0 ]
