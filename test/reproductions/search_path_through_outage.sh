#!/bin/bash
# reproduction: bug=outage-1 set=quick expected=pass
# Puts a module and a command on a hard mount, ahead of local ones in PYTHONPATH and PATH, and makes the server
# unreachable. Expected: both lookups wait for the server and print "show", with and without `nelfs run`.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_outage_cluster 35
default_directory=$work_directory/default
create_tools() {
    mkdir -p "$1"
    echo "print('$2')" >"$1/pipeline.py"
    printf '#!/bin/sh\necho %s\n' "$2" >"$1/compile"
    chmod +x "$1/compile"
}
# run_tools [LAUNCHER...] prints on one line what the module and the command print.
run_tools() {
    timeout $((outage_seconds + 100)) "$@" /usr/bin/env PYTHONPATH="$mount0:$default_directory" PATH="$mount0:$default_directory" \
        /bin/bash -c "$PYTHON -B -c 'import pipeline' & compile; wait" 2>&1 | xargs
}
create_tools "$mount0" show
create_tools "$default_directory" default
run_outage &
sleep 1
run_tools "$nelfs_binary" run >"$work_directory/library.log" &
mount_output=$(run_tools)
wait
library_output=$(cat "$work_directory/library.log")
echo "mount_output=$mount_output library_output=$library_output"
[[ $mount_output == "show show" && $library_output == "show show" ]]
