#!/bin/bash
# reproduction: bug=13-11 set=quick expected=pass
# /proc/TID/status shows a worker's real_cred, while io_uring runs each request with the submitter's (override_creds).
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster
gcc -o "$work_directory/program" "$script_directory/io-uring-groups.c" || exit 2
mismatch_count=0
for directory in "$work_directory" "$mount0"; do
    echo "$directory:"
    install -m 640 -g 3000 /dev/null "$directory/file"
    "$work_directory/program" "$directory/file" 3000 2001 || mismatch_count=$((mismatch_count + 1))
    "$work_directory/program" "$directory/file" 2001 3000 || mismatch_count=$((mismatch_count + 1))
done
echo "io_uring opens checked with the wrong groups: $mismatch_count of 2"
[ "$mismatch_count" = 0 ]
