#!/bin/bash
# reproduction: bug=13-1 set=quick expected=pass
# io_uring requests at the file position overwrite each other, and a read beyond the end repeats the data.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster
cc -o "$work_directory/io-uring-position" "$script_directory/io-uring-position.c" || exit 2
echo -n "local disk: "; "$work_directory/io-uring-position" "$work_directory/file"
echo -n "nelfs: "; "$work_directory/io-uring-position" "$mount0/file"
